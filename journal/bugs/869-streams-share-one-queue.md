# Bug 869: one member's streams stop the others'

A model tester found it in the fix of bug 508. Beside 1,500 streams of old blocks, another member's stream fell 19 blocks behind in 20 s.

**Cause.** A stream's pages are read outside its handler, where the task had no member, so all shared one queue.

**Fix.** They are read under the member's name.

**Test.** The extended test in `testing/system/limits/test_stream_queue_fairness.py`. It fails on 53675a7.

**Cost.** None measured.
