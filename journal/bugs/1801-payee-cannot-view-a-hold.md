# 1801: a hold's payee cannot read its state with a member's token

**Open.** `qledger receipt HOLD_ID` exits with 3, and `get_payment_view` fails with `forbidden`, also after the post. Both look the hold up by its sender's slot and reference, which only the sender's member may do.
The payee can verify the post by its id, or in its statement. No answer is wrong.

A fix could take the release's height from the node's view of the hold, and prove the release from that block's own receipts. An open hold needs its slot, which the node would have to certify to the recipient.
