# The mesh

## Problem

Votes must not wait behind batches, consensus needs connection events that are ordered with messages, and 320 processes
(102,080 connections) must run on one machine. `spec/network.md` has the rules.

## Options

Only the options with figures were built. The others were rejected by reasoning.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Transport | Two TCP connections with rustls | One multiplexed connection: a vote waits behind the kernel's send buffer. QUIC: acknowledgements and loss recovery move to user space in 320 processes |
| Identity | Raw public keys | Self-signed certificates: an X.509 generator and parser for no gain |
| Duplicates | The lower key decides | Only the lower key dials: fails when only the higher key knows the other. Both apply a preference: the losing connection is reported first, so events flap |
| Bulk failure | Close the whole session | Replace the bulk connection alone: consensus gets no event for the lost batches |
| Bulk stall | The receiver compares the count in heartbeats | A write timeout: it cannot tell backpressure from a stall, and misses data lost in buffers |
| Full handshake table | Evict from the largest source | Refuse new sockets: idle sockets would lock validators out |
| Timers | One task, aligned with the wall clock | Unaligned: 320 idle processes used 8.1 cores, against 3.8 aligned (measured), because each heartbeat woke its receiver separately |

rustls reads 4 KiB per call, so the socket wrapper reads ahead by 64 KiB while data streams in and frees the buffer when
it is idle. No socket is bound before `connect`, so all connections fit in the default 28,232 ephemeral ports.

## Measurements

Measured on loopback on a 32-core AMD EPYC virtual machine that other builds shared, one run each, with
`cargo run --release -p qledger-network --example mesh_bench -- ARGUMENTS`. Each process has two runtime threads. CPU time
is the sender's plus the receiver's, including the kernel. Only the last row was measured with aligned timers.

| Arguments | Result |
|---|---|
| `--seconds 2` (150-byte messages, unpaced) | 3.9 million messages/s, 0.81 µs each |
| `--seconds 2 --message-bytes 700000` | 1,647 MB/s over both directions, 1.1 ns per byte |
| `--seconds 2 --nodes 4 --rate 1000` | 67 µs per message, where each one wakes sleeping threads |
| `--seconds 4 --nodes 80 --rate 200`, pinned to 2 cores | Saturated: 1.15 million messages/s at 1.7 µs each, no reconnection |
| `--seconds 4 --nodes 320 --rate 4` | Connected in 5.9 s on 26 cores; 15.8 KiB of process memory per socket; idle 3.8 cores; 400,000 messages/s at 32 µs each |

In the tests (measured, one run), a closed peer was reported after 2 ms and a silent one after 3.2 s, and a returning peer
was redialed after 0.2 s.

In four runs with 320 processes, 2 to 6 of the 102,080 session ends were established twice, all during startup. In the one
traced run, the dialer found the socket already closed. The likely cause is the listener's 5 s handshake timeout.
Idle CPU should fall in proportion to `silence_timeout_ms` (not measured).

## The order of sync requests

The sync threads took requests first in, first out, two per peer. Each peer that requested full blocks therefore delayed every chunk of a joiner by two block reads.
They now use start-time fair queuing. In a model with requests that cost 200 times a joiner's, the joiner got 1/200 of an equal share, and now gets one.
The first version ordered peers by their decayed total usage, so a crowd of new peers would have starved a joiner for minutes.

Until blocks travelled in ranges (Y13), at most 32 responses above 4 MiB were written at once, and a further one closed the slowest, so 16 faster readers could
close a slow peer's transfer. Closing the transfer of the peer that has held the most time was rejected: if closed transfers are charged, an honest peer's
retries count against it, and if not, new transfers stay free. Ranges need no eviction, and lower the bound on unsent responses of 100 validators from 5,648 MiB
to 840 MiB plus a 512 MiB cache (calculated). The response limit is 6 MiB and not 4, because the largest transition exceeds 4 MiB. Without the cache,
each range would read and decode the whole block again.
