# 1800: a member's stream did not start while a listed node was down

**Fixed.** Both libraries switched to the member's receipts after `forbidden` for a whole block. That error ends a call only once every listed node has given it (K12), so with one node down the stream timed out.
An operator's token worked with the same nodes. The fix is that of [1802](1802-refusal-weakens-a-stream.md).
