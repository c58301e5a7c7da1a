"""Two gateways whose tokens read only their own member's data."""

import secrets
from pathlib import Path

from devnet_process import run_devnet
from gateway_process import create_banks, run_qledger, start_gateways


def test_payee_proves_a_settlement_and_a_rejection_with_a_members_token(tmp_path: Path) -> None:
    tokens, directory = [secrets.token_hex(16) for _ in range(3)], tmp_path / "devnet"
    lines = "operator {} operator\nfirst {} member=1\nsecond {} member=2\n"
    (tokens_path := tmp_path / "tokens").write_text(lines.format(*tokens))
    directory.mkdir()
    (directory / "api.tokens").write_text(tokens_path.read_text())
    options = "--block-interval-ms=100", f"--set=api.tokens_file='{tokens_path}'"
    with run_devnet(directory, *options, account_count=10) as devnet, create_banks(devnet, tmp_path) as banks:
        for member, bank in enumerate(banks, 1):
            run_qledger("membership", "propose", "member", bank.bic, f"--account={member}", "--devnet", directory)
            # The member's token cannot read the account before it has joined.
            arguments = "--key", bank.directory / "account.key", "--devnet", directory, "--token", tokens[member]
            run_qledger("account", "join", bank.account, f"--member={member}", *arguments)
            (bank.directory / "member.token").write_text(tokens[member])
            bank.gateway.config["network"] = bank.config["network"] | {"token_file": "member.token"}
        start_gateways(*banks)
        payer, payee = banks

        assert payer.gateway.send_payment(payer.build_payment(payee, "paid"))["status"] == "settled"
        assert payee.gateway.wait_for_incoming(payer.bic, "paid")["status"]["status"] == "settled"

        run_qledger("account", "freeze", payer.account, "--from=1", "--devnet", directory)
        status = payer.gateway.send_payment(payer.build_payment(payee, "frozen"))
        incoming = payee.gateway.wait_for_incoming(payer.bic, "frozen")["status"]
        assert status["status"] == incoming["status"] == "rejected"
        assert (incoming["reason"], incoming["receipt"]) == (status["reason"], status["receipt"])
