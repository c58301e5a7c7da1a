# Bug 1136 (inherent remainder): after an outage of the only honest listed node, a client stays on a history of former keys

It is the remaining case of [bug 1088](1088-stored-silence-ignores-honest-majority.md). A model tester reproduced it.

**How it shows** (measured, with the command and the SDK). A new client lists one node that serves a history of former keys, and one honest node. The honest node is silent during the first read.
It then answers in 0.15 or 0.5 s, but the next read still returns the false balance as verified. Without the outage, the honest node decides.

**Cause.** A node with a stored silence that is marked unavailable gets 94 ms, unless fewer nodes have answered than have not (K4). With one node of each kind, that exception does not apply.

**Fix.** In both libraries a survey ignores stored silences unless more nodes have answered than have not (K4).

**Cost** (counted). While exactly half of the listed nodes are silent, such as one of two, each survey waits 3 s, and so does each command. A node that refuses connections costs nothing.

**Test.** `testing/system/light_client/test_honest_node_after_outage.py` (extended).

## What remains

The [accumulator](../accumulator.md) does not help: the forged history has a valid one, and the client has no header to link it to. This is now in the [fault model](../../docs/concepts/fault-model.md#what-a-client-cannot-verify).

If over half of the listed nodes lie, the honest node still gets the short wait. Only waiting distinguishes it from a silent node, so a fix would let one silent node of any list delay every command by 3 s. That was not built.
A trusted header from after the key rotation excludes the false history.
