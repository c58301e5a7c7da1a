# Bug 919: a faulty proposer keeps all restarted validators declining

The simulator found it in seed 100,034,017 with the fix of bug 893. It has not been shown on real processes.

**How it showed.** All validators restarted at height 1. Only a Byzantine one proposed, to 79% of the stake, without a validator that Q2 needed. No block followed in 180 rounds (simulated).

**Cause.** After a restart within two heights of the genesis or of a rejoin, a validator declines its turns until a rotation has had no block with a supermajority's prevotes (C20).
The Byzantine proposer obtains those once per rotation.

**State.** Open, without a scripted test. Ignoring dispute certificates would let a rejoined validator sign a second proposal during a real dispute (bug 416).
A signing record that shows whether a permit was used would limit it to real rejoins.
