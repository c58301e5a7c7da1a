# Bug 2042: a rejected return still counts against its replacement

A model tester found it. No money is lost.

**How it showed** (measured). The ledger rejected a full return with AM04. The bank added funds and sent it with a new id, which got a final AM09. A third id settled, after the other gateway had seen the first rejection.

**Cause.** The gateway that accepted the return counts it as pending until it looks its order up, which it first does after 3 s. It refused an offer on that count.

**Fix.** An offer that exceeds the payment only through pending returns gets `unavailable`, so the returning gateway repeats it until `acceptance_timeout_ms`.
The bank's own excess return still gets AM09 at once, because its gateway learns the results first. Like any `unavailable`, it delays the other offers of that request.

**Test.** `test_bug_2042_*` in `testing/system/gateway/test_gateway_identifiers.py`.
