"""After an unfinished `pay --cancel`, only `--retry-rejected` may pay a rejected row."""

from cluster import Cluster
from cluster_clients import open_account
from proxies import is_submission, start_http_proxy


def test_bug_853_plain_run_finishes_an_interrupted_cancel():
    with Cluster() as cluster:
        cluster.start_network()
        sender = open_account(cluster, 1)
        (cluster.directory / "a.csv").write_text("to,amount\n7,100\n")
        dropped_bodies = []

        def run_pay(flags="", nodes=(0, 1)):
            command = f"pay a.csv --batch-id=invoices --from={sender.id} --total=100 {flags} --key"
            return cluster.try_command(command, sender.key_path, nodes=nodes).returncode

        def drop_submission(path, body, forward):
            return dropped_bodies.append(body) if is_submission(path, body) else forward(0)

        assert run_pay() == 1
        cluster.run_command(f"transfer --from=1 --to={sender.id} --amount=1000")
        assert run_pay("--cancel --timeout=5", [start_http_proxy(cluster, drop_submission)]) == 3
        assert dropped_bodies
        assert (run_pay(), cluster.get_balance(sender.id)) == (1, 1001)
        assert (run_pay("--retry-rejected"), cluster.get_balance(sender.id)) == (0, 901)
