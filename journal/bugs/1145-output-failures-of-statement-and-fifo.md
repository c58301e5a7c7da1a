# Bug 1145: `statement` exits with 1 for a full disk, and a FIFO without a reader makes a command ignore signals

A model tester found it. No amount was wrong.

**How it showed** (measured, 3 of 3 runs). `statement` exited with 1 for `/dev/full` instead of 4, and for a closed pipe instead of 0. So did the lists of `cutoff`.
With a FIFO without a reader as `--receipt` or `--result`, `transfer` and `pay` still ran 10 s after SIGINT and SIGTERM.

**Cause.** The exports returned the write error as any other. Opening the FIFO blocked the thread that polls the signal handlers' flag.

**Fix.** The exports write through `write_stdout_bytes`, which ends them with the status of other commands. A thread opens a FIFO, and the command checks for a signal each second.
So an interrupted command still writes its results to a FIFO that has a reader.

**Options** (by reasoning). Restoring the default handlers would end a command that has paid without a message.

**Limit** (by reading). A reader that opens the pipe and never reads still blocks an output that exceeds the pipe's buffer, as it does for standard output.

**Cost** (counted). One thread per output to a pipe or device.

**Tests.** `testing/system/clients/test_output_failures.py`. They failed without the fix.
