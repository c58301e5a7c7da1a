"""One node must not be able to misstate an account's held amount, or to show a posted hold as open."""

import json
from contextlib import suppress

import pytest

from cluster import Cluster
from cluster_clients import create_client
from proxies import LOOKUP_PATH, TcpProxy, start_http_proxy
from qledger import QledgerError, generate_reference
from regression import check_regression


def misstate_holds(path, body, forward):
    status, content = forward(0)
    if status == 200 and path.startswith(LOOKUP_PATH):
        payments = [item | {"release": None} for item in json.loads(content)["payments"]]
        content = json.dumps({"payments": payments}).encode()
    elif path.startswith("/v1/accounts/1"):
        content = content.replace(b'"held":"300"', b'"held":"999999"')
    return status, content


@pytest.mark.bug(216)
def test_one_node_cannot_misstate_the_held_amount():
    with Cluster() as cluster:
        cluster.start_network()
        cluster.run_command(f"hold create --from=1 --to=2 --amount=300 --reference={generate_reference()}")
        nodes = [start_http_proxy(cluster, misstate_holds)]
        nodes += [
            f"http://{TcpProxy(cluster, cluster.api_addresses[index], delay_s=0.03).address}" for index in (1, 2, 3)
        ]
        # A new client reads from whichever node it ranks first.
        amounts = []
        for index in range(6):
            if (result := cluster.try_command("balance 1 --json", machine=f"b{index}", nodes=nodes)).returncode == 0:
                amounts.append(int(json.loads(result.stdout).get("held") or 0))
            with suppress(QledgerError):
                amounts.append(getattr(create_client(cluster, nodes, f"c{index}").get_account(1), "held", None))
        with check_regression():
            assert 999999 not in amounts


@pytest.mark.bug(216)
def test_one_node_cannot_show_a_posted_hold_as_open():
    with Cluster() as cluster:
        cluster.start_network()
        reference = generate_reference()
        cluster.run_command(f"hold create --from=1 --to=2 --amount=200 --reference={reference}")
        cluster.run_command(f"hold post {reference} --from=1 --amount=200")
        cluster.kill_processes(3)
        nodes = [start_http_proxy(cluster, misstate_holds), 3]
        result = cluster.try_command(f"payment --from=1 --reference={reference} --json", nodes=nodes)
        view = json.loads(result.stdout or "{}").get("view", {})
        with check_regression():
            assert (view.get("state"), view.get("is_complete")) != ("held", True)
