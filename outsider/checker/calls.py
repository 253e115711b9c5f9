"""The action logs against the orders: each call once, and none without an order that survived."""


def at_most_once(evidence):
    for order in evidence.orders.values():
        for system, lines in order.actions.items():
            if len(lines) > 1:
                yield f"{order}: {system} acted {len(lines)} times"
    for log in evidence.logs.values():
        arrived = set()
        for line in log:
            if line.get("void"):
                continue
            if line["call"] in arrived:
                yield f"{line['call']} arrived twice"
            arrived.add(line["call"])


def exactly_once(evidence):
    """An acknowledged order made every call that it needs, before the answer, and holds the very replies."""
    for order in evidence.ended:
        replies = order.record.get("replies", {})
        if order.record["state"] != "failed" and set(replies) != set(_requests(order.record)):
            yield f"{order}: has replies from {sorted(replies)}, but needs {sorted(_requests(order.record))}"
        for system, reply in replies.items():
            lines = order.actions.get(system)
            if not lines:
                yield f"{order}: has a reply from {system}, which never acted"
            elif lines[0]["reply"] != reply:
                yield f"{order}: holds {reply}, but {system} said {lines[0]['reply']}"
            elif lines[0]["at_us"] > order.ended_us + evidence.skew_us:
                yield f"{order}: was answered before {system} acted"


def no_rollback(evidence):
    """Every action is one that the order's final record calls for, field by field."""
    for order in evidence.orders.values():
        due = _requests(order.record) if order.record else {}
        for system, lines in order.actions.items():
            for line in lines:
                if line["request"] != due.get(system):
                    yield f"{order}: {system} acted on {line['request']}, but the record calls for {due.get(system)}"


def _requests(record):
    """The calls that a final record stands for. A failed order may have asked the formulary, and no more."""
    def request(*names, **more):
        return {name: record.get(name) for name in ("hospital", "order_id", *names)} | more
    replies = record.get("replies", {})
    requests = {"formulary": request("drug")}
    if record["state"] == "dispensed" or record.get("reason") == "out_of_stock":
        requests["cabinet"] = request("cabinet", "drug", "quantity", "patient", "daily_total")
    if record["state"] == "dispensed":
        listing, remaining = replies.get("formulary", {}), replies.get("cabinet", {}).get("remaining")
        if listing.get("price_cents"):
            requests["billing"] = request("patient", "drug", amount_cents=listing["price_cents"] * record["quantity"])
        if listing.get("controlled"):
            requests["register"] = request("cabinet", "drug", "quantity", "patient", remaining=remaining)
    return requests
