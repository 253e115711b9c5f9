#!/usr/bin/env python3
"""If a system's replies are lost for a second, no order should wait much longer than that."""
from rows import judge

judge(8, "lost-replies")
