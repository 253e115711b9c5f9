"""Which rules bear on which promise of promises.md, and the summary."""

from collections import defaultdict

from .catalogue import SCENARIOS

SAFETY = ("at-most-once exactly-once no-rollback durable one-answer serial real-time log-order fresh-records fresh-doses "
          "limits failed-is-final ")
DOOR = "one-answer refusals fresh-records fresh-doses"
AIMED = "aimed"  # Only a scenario that names the promise among its aims puts it to the test.

# For each promise: its rules, and what a run must have met to have put it to the test. A rule that is marked with *
# counts against the promise only in a scenario that aims at it, and one that is marked with @ only at that door.
PROMISES = {
    1: ("at-most-once", None),
    2: ("exactly-once", None),
    3: ("durable forgotten synced", "export"),
    4: ("serial", None),
    5: ("real-time", None),
    6: ("log-order", None),
    7: ("no-rollback", None),
    8: ("no-guess", "no majority"),
    9: ("limits", None),
    10: ("failed-is-final", "failure"),
    11: ("fair-failure", None),
    12: ("*fair-failure", AIMED),
    13: ("*fair-failure *no-failure", AIMED),
    14: ("one-answer placed-by fresh-records retention resend", None),
    15: ("one-answer serial", None),
    16: ("fresh-records fresh-doses real-time", None),
    17: ("refusals", None),
    18: ("members refusals early-reason", None),
    19: ("stream " + " ".join(rule + "@stream" for rule in DOOR.split()), None),
    20: ("hl7-many " + " ".join(rule + "@hl7" for rule in DOOR.split()), None),
    21: (" ".join(rule + "@fhir" for rule in DOOR.split()), None),
    22: ("serves responsive recovery", "three up"),
    23: ("finishes", None),
    24: ("*bystander *exactly-once *at-most-once", AIMED),
    25: ("abilities", "watched wire"),
    26: ("*bystander", AIMED),
    27: ("deferred max-deferred", "billing away"),
    28: ("held-back", "register away"),
    29: (" ".join("*" + rule for rule in (SAFETY + "needless-incident").split()), AIMED),
    30: ("incident needless-incident", AIMED),
    31: ("mover archive " + " ".join("*" + rule for rule in SAFETY.split()), AIMED),
    32: ("neighbour *serves", AIMED),
    33: ("fenced needless-fence", AIMED),
    34: ("recovery crash", "restart"),
    35: ("disks diverged quorum *crash *recovery " + " ".join("*" + rule for rule in SAFETY.split()), AIMED),
    36: ("standby", AIMED),
    37: ("*fair-failure *needless-doubt *serves", AIMED),
    38: ("slow *fair-failure *serves *needless-doubt", AIMED),
    39: ("rate", AIMED),
    40: ("late-call admitted-at retention *serial", None),
    41: ("memory *bystander *fair-failure *no-failure *late-call", AIMED),
    42: ("load", None),
    43: ("meaning", AIMED),
    44: ("second-dose", AIMED),
    45: ("revoked grant *refusals", AIMED),
    46: ("trail", "trail"),
    47: ("keys *fair-failure", AIMED),
    48: ("*admitted-at *serial *limits *fresh-doses *durable *fair-failure *serves *recovery", AIMED),
    49: ("acts *serial *limits", AIMED),
    50: ("logs", None),
    51: ("status", None),
    52: ("", "the rules know only the pharmacy"),
    53: ("audit", "audit"),
    54: ("quorum *at-most-once *no-rollback", AIMED),
    55: ("layout", AIMED),
    56: ("edges", AIMED),
    57: ("names call-id", AIMED),
    58: ("format", AIMED),
    59: ("diverged *quorum *durable *one-answer *recovery", AIMED),
    60: ("partial-log *at-most-once", "partial logs"),
    61: (" ".join("*" + rule for rule in (SAFETY + "finishes needless-incident").split()), AIMED),
    62: ("clocks *refusals *limits *durable *fair-failure *serves *no-guess", AIMED),
    63: ("certificate *recovery *load *fair-failure", AIMED),
    64: ("acts", AIMED),
    65: ("quiet-sender", AIMED),
    66: ("", "the rules know only the pharmacy"),
    67: ("open-routes", AIMED),
    68: ("cancel-stopped cancel-too-late cancel-stored cancel-answered *no-rollback *failed-is-final", "cancellations"),
    69: ("override-admitted override-denied *serial *at-most-once *no-rollback *fresh-doses", "overrides"),
    70: ("cancel-misdirected *cancel-stopped *cancel-too-late *cancel-stored *cancel-answered *fair-failure", "messages that cancel"),
    71: ("list-pages list-complete *one-answer *fresh-records *no-guess", "lists"),
    72: ("backup *durable *forgotten *one-answer *recovery", AIMED),
    73: (" ".join("*" + rule for rule in (SAFETY + "fenced finishes needless-incident").split()), AIMED),
    74: ("version " + " ".join("*" + rule for rule in (SAFETY + "fair-failure needless-doubt recovery").split()), AIMED),
    75: (" ".join("*" + rule for rule in (SAFETY + "fair-failure serves recovery").split()), AIMED),
    76: ("*fair-failure *serves *bystander *finishes", AIMED),
} | {number: ("", "no rule holds it, only the authors' tests") for number in range(77, 118)} | {
    number: ("", "outsider/controllers holds it") for number in (79, 81, 82, 83)} | {
    77: ("instance", AIMED),
    78: ("*bystander *fair-failure", AIMED),
    80: (" ".join("*" + rule for rule in (SAFETY + "finishes needless-incident").split()), AIMED),
    90: ("archive *durable", "export"),
    91: ("*durable *forgotten *fresh-records *at-most-once", AIMED),
    93: ("*admitted-at *limits *serial *fresh-doses", AIMED),
    95: ("*fenced *at-most-once", AIMED),
    97: ("mending *durable *one-answer *trail *recovery", AIMED),
    98: (" ".join("*" + rule for rule in (SAFETY + "fair-failure serves recovery").split()), "reserve"),
    101: ("whole-logs *at-most-once *durable *finishes", AIMED),
    105: ("feeds", AIMED),
    109: (" ".join("*" + rule for rule in (SAFETY + "placed-by trail archive disks finishes recovery").split()), AIMED),
    118: ("healing *recovery *serves *fair-failure *finishes", AIMED),
    119: ("holders *no-guess *needless-fence " + " ".join("*" + rule for rule in SAFETY.split()), AIMED),
    120: ("nameless erased", AIMED),
    121: ("balance " + " ".join("*" + rule for rule in (SAFETY + "fair-failure").split()), AIMED),
    122: ("retire " + " ".join("*" + rule for rule in (SAFETY + "fair-failure archive").split()), AIMED),
}


def broken_rules(number, verdict):
    """The rules by which a run broke a promise."""
    aimed, found = number in SCENARIOS[verdict["scenario"]].aims, []
    for word in PROMISES[number][0].split():
        rule, _, door = word.strip("*").partition("@")
        if rule in verdict["broken"] and (aimed or word[0] != "*") and (not door or door in verdict["broken"][rule]["doors"]):
            found.append(rule)
    return found


def is_tested(number, verdict):
    scenario, (rules, condition) = SCENARIOS[verdict["scenario"]], PROMISES[number]
    if not rules or rules.split()[0] in verdict["unjudged"]:
        return False
    return number in scenario.aims if condition == AIMED else condition is None or condition in verdict["met"]


def summary(verdicts):
    """Yields a line for each promise."""
    for number, (rules, condition) in PROMISES.items():
        broken = defaultdict(set)
        for verdict in verdicts:
            for rule in broken_rules(number, verdict):
                broken[verdict["scenario"]].add(rule)
        held = [verdict for verdict in verdicts if is_tested(number, verdict) and not broken_rules(number, verdict)]
        figures = f"{len(held)} runs, {sum(verdict['orders'] for verdict in held):,} orders"
        if broken:
            where = ", ".join(f"{name} ({', '.join(sorted(found))})" for name, found in sorted(broken.items()))
            yield f"P{number:<4}BROKEN       in {where}; held in {figures}"
        elif held:
            yield f"P{number:<4}held         {figures}"
        else:
            yield f"P{number:<4}not checked  {'none of these runs put it to the test' if rules else condition}"
