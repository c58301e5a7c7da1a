"""A validator with an empty backlog that loses its signer must not refuse a submission with `backlog_full`."""

import pytest

from api_node import encode_batch
from cluster import Cluster
from cluster_clients import create_genesis_sender
from cluster_operations import configure_remote_signer
from polling import poll_until
from proxies import TcpProxy
from regression import check_regression

ENTRY_NODE, DISCONNECTION_COUNT = 2, 5
SUBMISSION_PATH = "/v1/transactions/batch?wait_ms=0"
# The outcome and the refusal code of the binary response's first row.
BACKLOG_FULL_RESULT = bytes([5, 6])


def list_responses_until_http_error(cluster, sender):
    """Submit single transfers until the node answers with an HTTP error, as it does once its status has the cause."""
    responses = []

    def submit_transfers():
        for _ in range(100):
            request = encode_batch(sender.chain_id, [sender.sign_transaction().data])
            responses.append(cluster.send_request(ENTRY_NODE, SUBMISSION_PATH, request))
            if responses[-1].status != 200:
                return True
        return False

    poll_until(submit_transfers, 10)
    return responses


@pytest.mark.bug(1134)
def test_signer_loss_is_no_full_backlog():
    with Cluster() as cluster:
        address = cluster.reserve_address()
        cluster.start_process("signer", *configure_remote_signer(cluster, address, ENTRY_NODE, validator=ENTRY_NODE))
        proxy = TcpProxy(cluster, address)
        cluster.configure_nodes({"signer.address": proxy.address}, ENTRY_NODE)
        cluster.start_network()
        sender = create_genesis_sender(cluster, 14)
        for _ in range(DISCONNECTION_COUNT):
            cluster.wait_until_voting(ENTRY_NODE)
            proxy.set_refusing(True)
            responses = list_responses_until_http_error(cluster, sender)
            proxy.set_refusing(False)
            assert all(status in (200, 503) for status, _ in responses), responses[-1]
            with check_regression():
                assert BACKLOG_FULL_RESULT not in [body[56:58] for status, body in responses if status == 200]
