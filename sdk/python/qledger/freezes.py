"""Freezes of one direction. The ledger sets both flags, so the other is repeated (W10 of spec/payment-view.md)."""

import os
from dataclasses import dataclass, replace

from .accounts import AccountReader
from .errors import QledgerError
from .keys import SecretKey
from .outcomes import Outcome, Settled
from .payer import Payer
from .records import Account, Receipt
from .resolver import build_unknown
from .transactions import Order


@dataclass(frozen=True)
class FreezeSender:
    accounts: AccountReader
    payer: Payer

    def send_freeze(self, key: SecretKey, order: Order) -> Outcome:
        """If the freeze overwrites a concurrent change of one of its `kept_flags`, restore that change."""
        (sender, _), action = order.id, order.action
        try:
            account = self.accounts.find_account(int.from_bytes(action.target, "little"))
            if isinstance(account, Account):
                flags = account.are_debits_frozen | account.are_credits_frozen << 1
                action = action._replace(value=action.value | flags & action.kept_flags)
            steps = self.payer.decide_chunk({sender: key}, False, [order._replace(action=action)])
            [outcome] = self.accounts.session.run_steps(steps)
            if not (isinstance(outcome, Settled) and isinstance(account, Account)):
                return outcome
            overwritten = self._find_previous_freeze(account, outcome.receipt)
        except QledgerError as error:
            return build_unknown(error)
        if overwritten is None or not (overwritten.detail ^ outcome.receipt.detail) & action.kept_flags:
            return outcome
        action = action._replace(value=overwritten.detail & action.kept_flags, kept_flags=0b11 ^ action.kept_flags)
        restored = self.send_freeze(key, Order((sender, os.urandom(16)), action, unused_through=outcome.receipt.height))
        if isinstance(restored, Settled):
            return outcome
        return build_unknown(f"the freeze settled, but check account {account.id}: restoring a flag gave {restored}")

    def _find_previous_freeze(self, account: Account, receipt: Receipt) -> Receipt | None:
        """Return the last freeze of `account` after the state in `account` and before `receipt`."""
        later = replace(account, height=receipt.height, entry_count=receipt.recipient_entry_count - 1)
        receipts = [entry.receipt for entry in self.accounts.iterate_entries(later, account.entry_count)]
        return next((item for item in receipts[::-1] if (item.kind, item.recipient) == ("freeze", account.id)), None)
