# The beat

An entry costs the cell about 2 ms of CPU and 40 packets, whatever it holds. So the leader makes one in a beat, which grows with the load.
At 3,000 orders/s, beats of 0, 0.5, 0.8 and 1.2 ms cost the nodes about 2,390, 2,090, 1,740 and 1,510 µs an order, and the added wait hardly changed.
