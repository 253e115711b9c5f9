#!/usr/bin/env python3
"""After an overload, waits must be normal within 2 s, even if the load stays at the cell's limit."""
from rows import judge

judge(32, "overload", "--rate", "34000", "--skew", "1", "--duration", "3s")
