"""A trusted header that a client has verified must not stop it while the archive of that block is unavailable."""

from cluster import Cluster
from cluster_clients import create_client
from isolation import start_call
from polling import SETUP_TIMEOUT_S
from proxies import start_http_proxy
from regression import check_regression, mark_known_bug
from test_bug_1107_1114_stored_head_comparison import read_stored_height, start_refusing_proxy

OUTAGE_RESPONSE = 503, b'{"error": {"code": "overloaded", "message": "the archive is unavailable or damaged"}}'


def fail_archived_block(path, body, forward):
    return OUTAGE_RESPONSE if path.partition("?")[0] == "/v1/blocks/3" else forward(0)


def test_bug_1077_verified_trusted_header_survives_a_store_outage():
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        cluster.wait_for_height(5, *cluster.indexes)
        header = next(word for word in cluster.run_command("header 3").split() if word.startswith("3:"))
        transfer = f"transfer --from=1 --to=2 --amount=1 --trusted-header={header}"
        cluster.run_command(transfer)
        create_client(cluster, machine="b", trusted_header=header).get_account(1)

        nodes = [start_http_proxy(cluster, fail_archived_block)]
        call = start_call(lambda: create_client(cluster, nodes, "b", trusted_header=header).get_account(1))
        result = cluster.try_command(transfer, nodes=nodes)
        with check_regression():
            assert (result.returncode, call.exception(SETUP_TIMEOUT_S)) == (0, None), result.stderr


@mark_known_bug(1077)
def test_bug_1077_idle_client_survives_a_store_outage():
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        cluster.wait_for_height(5, *cluster.indexes)
        line = f"balance 2 --trusted-header={cluster.run_command('header')}"
        cluster.run_command(line)
        height = read_stored_height(cluster, "a")
        cluster.wait_for_height(height + 3, 3)
        result = cluster.try_command(f"{line} --timeout=5", nodes=[start_refusing_proxy(cluster, height)])
        with check_regression():
            assert result.returncode == 0, result.stderr
