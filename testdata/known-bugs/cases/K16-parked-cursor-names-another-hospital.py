#!/usr/bin/env python3
"""A token learns nothing of a hospital that it does not cover.

Billing is away, and the hospital "elsewhere" has 1,100 deferred orders. A pharmacist of h001 alone reads every page of /v1/attempts.
No page may name that hospital. In the control billing is there, so nothing is deferred.
"""
import time
from urllib.parse import quote

from asking import issue
from known_kit import CONTROL, Site, no_verdict, order, verdict
from limits_kit import many

site = Site().up()
token = issue(site, "pharmacist", "h001", "pharmacist")
if not CONTROL:
    site.kill("standin-billing")
answers = many(site, [("PUT", f"/v1/hospitals/elsewhere/orders/o{n}", order(f"p{n}", cabinet=f"c{n}"), 1) for n in range(1100)], lines=100)
if answers.get(200, 0) + answers.get(202, 0) < 1100:
    no_verdict(f"the orders got {answers}")
time.sleep(8)
pages, query = [], ""
while not pages or pages[-1].get("parked"):
    status, page = site.call("GET", "/v1/attempts?system=billing" + query, token=token)
    if status != 200:
        no_verdict(f"a page got {status} {page}")
    pages.append(page)
    query = "&parked=" + quote(page.get("parked", ""), safe="")
verdict("elsewhere" not in str(pages), f"the cursors that h001's pharmacist was given: {[page.get('parked') for page in pages]}")
