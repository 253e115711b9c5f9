#!/usr/bin/env python3
"""A shim may start with any disk or none, and a service goes on with two replicas down.

checkout calls payments, and names its replica a1. That replica is switched off, and checkout's shim starts again on an empty folder.
A purchase must still be served. In the control the shim keeps its folder.
"""
import shutil
import time

from connectors_chain import CONTROL, buy, chain, no_verdict, purchase, state, verdict

pay, shop = chain()
pay.up()
shop.up()
if (answer := buy(shop, "before", purchase("ann")))[0] != 200:
    no_verdict(f"the first purchase got {state(answer)}")
time.sleep(2)
pay.kill("a1")
shop.kill("shim-payments")
if not CONTROL:
    shutil.rmtree(shop.nodes["shim-payments"]["data"])
shop.start("shim-payments")
answer = buy(shop, "after", purchase("bob"), wait=20)
verdict(answer[0] == 200, f"with four of the callee's replicas up, a purchase got {state(answer)}")
