"""Prescriptions, links, discharges, movements and events under faults: the clients, the faults and the rules."""
