# 1802: a lying node could omit rejections from any verified stream

**Fixed.** A stream switched to a member's weaker proof when the listed nodes answered `forbidden` for a whole block, whatever its token was.
A proxy, as the only listed node, gave that answer to a client without a token, and then an empty list for the block of a rejection. The Python stream skipped the rejection without an error. The Rust stream had the same code.

The caller now selects the weaker proof, with `stream_own_receipts` or `open_own_stream`. Switching after the refusal of every *available* node would have fixed [1800](1800-member-stream-needs-every-node.md) too, but made this bug easier to trigger.
