# Bug 938: without client state, `qledger header` fails in a halt

A model tester found it on 63476180. A rotated validator with 62% of the stake and a replaced disk needed that output to start.

**Cause.** The first read of a client without a stored header needs the read barrier, which fails while a third of the stake is silent.

**Fix.** If that read fails and a node answers, the command verifies the latest headers without the barrier, as `membership list` does, and warns that a later block may exist.
Skipping the barrier always was rejected, because a partitioned node's header would then pass for the latest on a live chain.
`verify` and `audit` still refuse on such a machine, because their result depends on a current header. They name `--trusted-header`, which `header` now supplies.

**Test.** `testing/system/audit/test_header_command_in_halt.py`.

**Cost** (counted). In such a halt the output follows `--timeout`. If no node answers, the error takes up to 2 s longer.
