#!/usr/bin/env python3
"""One hospital that floods a cell must get no other hospital refused, even on machines that are short of processors."""
from rows import judge

judge(4, "big-hospital")
