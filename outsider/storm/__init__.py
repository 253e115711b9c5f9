"""Random, overlapping faults of the network, the outside systems and the disks, on top of driver/ and checker/."""
