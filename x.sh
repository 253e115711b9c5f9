#!/bin/bash
# Plays the next line of x.txt: switches, then the benchmark's flags.
echo >> n; line=$(sed -n "$(wc -l < n)p" x.txt); echo "$line"; [ -z "$line" ] && exit
env ${line%%--*} timeout 100 ./unidose-lab bench --binary ./unidose --skew 1 national --cabinets 6100 --retention 5s --warm-up 0s --duration 5s --dir /dev/shm --replica-dir /tmp --cells 3 --rate 70000 --${line#*--} > out 2>&1
(sed -n '/where the added/,$p' out | grep -E -v '^(-- where the add|-- fig|an order|added p99|nodes. |$)'; grep -q 'where the added' out || tail -5 out) | sed 's/; added p99.*//;s/^.* mean/mean/' | tr -s ' '
