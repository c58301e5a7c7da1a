# Failures at peak

The question for separate machines: at 60,000 transfers/s on 4-core validators, what do a region's return, a restart of every node and an emptied disk cost in this version, and which step takes the time?
One machine cannot answer it: 16 validators at that rate need about 40 cores, and four idle validators restarted five times faster than 16 loaded machines did.

Sixteen machines did not show the slow return of a region, even with release c2c08686, whose worst case was on 320. So the second question is what the same faults cost on 320.
