# Bug 819: 400 concurrent `send_payment` calls that need a lookup exhaust a Rust gateway's file descriptors

A model tester found it on 04284e4.

**How it showed.** With a limit of 1,024 descriptors, hundreds of payments were `Unknown`, with "Too many open files".

**Cause.** Each call sent its own lookup to every node, and over HTTP/1.1 each has a connection.

**Fix.** The verifying client keeps 16 to 64 reads open per node, and queues the others. Probes, submissions, which are coalesced, and HTTP/2 are exempt.

**Options.** Coalescing lookups would not cover the other reads. It was not built.

**Cost.** Over HTTP/1.1 each read is a task, and a node gets at most 64 reads per round trip.

**Test.** `testing/system/clients/test_descriptors_with_concurrent_lookups.py`.
