# Stand-ins that are not the limit

The four stand-ins took 174 µs of CPU an order near a cell's capacity, and the target is 20.
They now take a read's calls in one turn, time their replies on a wheel, and write once a turn.
