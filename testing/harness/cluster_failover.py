"""A validator with a remote signer and a spare node, on a `Cluster`."""

import shlex

from cluster import Cluster
from cluster_operations import configure_remote_signer
from polling import wait_for_value

# The signer logs this once per start, after it has bound its listen address.
LISTENING_MESSAGE = "serving the assigned node"


class NodePair:
    """Starts the signer of `validator`. The primary is the node with that index."""

    def __init__(self, cluster: Cluster, validator: int = 0) -> None:
        self.cluster, self.primary, self.spare = cluster, validator, validator + len(cluster.indexes)
        self.signer_name, self.signer_address = f"signer{validator}", cluster.reserve_address()
        nodes = self.primary, self.spare
        self._command = configure_remote_signer(cluster, self.signer_address, *nodes, validator=validator)
        self._start_count = 0
        self.start_signer()

    def start_signer(self) -> None:
        """Return once the signer listens, because `signer assign` does not retry a refused connection."""
        self.cluster.start_process(self.signer_name, *self._command)
        self._start_count += 1
        wait_for_value(lambda: self.cluster.read_log(self.signer_name).count(LISTENING_MESSAGE) >= self._start_count)

    def start_spare(self) -> None:
        self.cluster.start_nodes(self.spare)
        # A spare may be a few blocks behind, so on a new chain it can be ready without any.
        self.cluster.wait_for_height(1, self.spare)
        self.wait_until_spare(self.spare)

    def wait_until_spare(self, index: int) -> None:
        wait_for_value(lambda: self.cluster.get_metric(index, "spare_ready") == 1)

    def assign_signer(self, index: int) -> None:
        assert "is now assigned" in self.cluster.run_command(build_assign_command(index))

    def count_assignments(self) -> int:
        return self.cluster.read_log(self.signer_name).count("assigned another node")

    def start_timers(self) -> None:
        """Run what deploy/qledger-failover.timer does, at both nodes."""
        for index in (self.primary, self.spare):
            command = f"{shlex.quote(str(self.cluster.program))} {build_assign_command(index)} --if-primary-silent=5s"
            self.cluster.start_process(f"timer{index}", "sh", "-c", f"while sleep 1; do {command}; done")


def build_assign_command(index: int) -> str:
    return f"signer assign --config=nodes/{index}/node.toml"


def start_pair(cluster: Cluster, validator: int = 0) -> NodePair:
    """Start the network and the spare."""
    pair = NodePair(cluster, validator)
    cluster.start_network()
    pair.start_spare()
    return pair
