# Bug 513: One listed node makes every SDK call raise `OverflowError`

A model tester found it on 04284e4.

**How it showed.** A negative chunk size from one of four nodes failed every call.

**Cause.** Only three exception types of `http.client` counted as that node's failure. Any other one ended the call.

**Fix.** Every exception of a request is a `TransportError`, and every other one in one node's attempt is a `VerificationError`. Only a conflict or a state error ends a call.

**Cost.** A defect of the SDK inside an attempt appears as `UnavailableError`, with the exception's name.

**Test.** `testing/system/clients/test_negative_chunk_size.py`, and `testing/system/clients/test_client_timeouts.py`. `client_timeouts.rs` sends the same bytes to the Rust client.
