# A reading of the gateway's, the signer's and the last restore fixes

A model reviewer read the fixes of bugs 3230, 3240, 3250, 3251, 3323, 3324, 3326, 3360 to 3363, 3380 and 3390. It ran nothing, and found no way to pay twice. The first two findings became bugs 3612 and 3613, which are fixed. The others are open, and not reproduced.

| Fix | Finding |
|---|---|
| 3230 | A repeated offer's time is adopted without the check of the payee's clock. A payer that names a time a year ahead keeps that payment pending for a year. Ignoring the time would bring back the wrong rejection, so the verdict must change too |
| 3230 | A repeated offer replaces the transaction ids, but not the salt. If the payer's key has changed, `message verify` then fails for a payment that the payee reports as verified |
| 3324 | A released payment has no stored creation time while its marker is pending. If the gateway stops between marker and order, and returns after pruning, the amount stays reserved |
| 3360 | The store's last height includes branches that earlier restarts have discarded, so `node restore` can fail for a valid backup. Its files are restored, and the node can be started |
