"""Bug 1601: a restored journal pays an id once, while a node holds back the id's earlier order."""

import shutil
import threading
from contextlib import ExitStack, suppress
from datetime import datetime
from http.server import BaseHTTPRequestHandler

import httpx
import pytest

from gateway_process import (
    OPENING_BALANCE,
    create_banks,
    format_time,
    run_member_devnet,
    run_webhook,
    start_gateways,
    wait_for_lifetime,
)
from polling import wait_for_value
from proxies import Server, is_submission
from regression import check_regression

pytestmark = pytest.mark.bug(1601)


class DelayingProxy:
    """Stores the submissions to `node_url` instead of forwarding them, until `release_submissions`."""

    def __init__(self, stack, node_url):
        self.submissions, self.is_delaying = [], True
        self.http = stack.enter_context(httpx.Client(base_url=node_url, timeout=120))
        proxy = self

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self):
                # httpx raises RuntimeError once the client is closed.
                with suppress(OSError, httpx.HTTPError, RuntimeError):
                    body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                    names = [name for name in ["Authorization", "Accept", "Content-Type"] if name in self.headers]
                    headers = {name: self.headers[name] for name in names}
                    request = proxy.http.build_request(self.command, self.path, headers=headers, content=body)
                    if response := proxy.handle_request(request):
                        head = b"HTTP/1.0 %d -\r\nContent-Length: %d\r\n\r\n"
                        self.wfile.write(head % (response.status_code, len(response.content)) + response.content)

            do_POST = do_GET

        server = stack.enter_context(Server(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        stack.callback(server.shutdown)
        self.url = f"http://127.0.0.1:{server.server_address[1]}"

    def handle_request(self, request):
        """Returns the response, or None to close the connection."""
        if self.is_delaying and is_submission(request.url.path, request.content):
            self.submissions.append(request)
            return None
        return self.http.send(request)

    def release_submissions(self):
        self.is_delaying = False
        for request in {request.content: request for request in list(self.submissions)}.values():
            self.http.send(request)


class StaleLookupProxy(DelayingProxy):
    """While `stale_reference` is set, it drops statement requests, and repeats its first response to that lookup."""

    def __init__(self, stack, node_url):
        self.stale_reference, self.stale_response, self.replay_count = None, None, 0
        super().__init__(stack, node_url)

    def handle_request(self, request):
        if reference := self.stale_reference:
            if request.url.path.endswith("/statement"):
                return None
            if request.url.path == "/v1/orders/lookup" and reference in request.content:
                self.stale_response = self.stale_response or self.http.send(request)
                self.replay_count += 1
                return self.stale_response
        return self.http.send(request)


class ReferenceProxy(DelayingProxy):
    """Delays only the submissions that contain `reference`, and counts the lookups that do."""

    def __init__(self, stack, node_url, reference):
        self.reference, self.lookup_count = reference, 0
        super().__init__(stack, node_url)

    def handle_request(self, request):
        if self.reference not in request.content:
            return self.http.send(request)
        self.lookup_count += request.url.path == "/v1/orders/lookup"
        return super().handle_request(request)


@pytest.fixture(scope="module", name="devnet")
def provide_devnet(tmp_path_factory):
    options = "--block-interval-ms=100", "--max-lifetime-ms=15000"
    with run_member_devnet(tmp_path_factory.mktemp("devnet"), *options) as devnet:
        yield devnet


class Scenario:
    """Both banks have a backup from before the payment. The payer's first journal sends no fences."""

    def __init__(self, stack, banks, directory):
        self.stack, self.directory, (self.payer, self.payee) = stack, directory, banks
        self.gateway, self.network = self.payer.gateway, self.payer.gateway.config["network"]
        self.first_proxy = self.start_proxy()
        self.first_proxy.is_delaying = False
        start_gateways(*banks)
        self.first_proxy.is_delaying = True
        for bank in banks:
            bank.gateway.copy_journal(directory / f"backup-{bank.bic}")

    def start_proxy(self):
        proxy = DelayingProxy(self.stack, self.network["nodes"][0])
        self.gateway.config["network"] = self.network | {"nodes": [proxy.url]}
        return proxy

    def send_delayed(self, proxy, payment):
        assert self.gateway.post_payment(payment, wait_ms=0).status_code == 202
        wait_for_value(lambda: proxy.submissions)

    def lose_open_order(self, **fields):
        """Leaves the payer's gateway stopped, with a journal that lacks the returned payment."""
        payment = self.payer.build_payment(self.payee, "pay-1", **fields)
        self.send_delayed(self.first_proxy, payment)
        self.gateway.kill_process()
        shutil.copytree(self.gateway.data_directory, self.directory / "with_order")
        self.gateway.restore_backup(self.directory / f"backup-{self.payer.bic}")
        self.gateway.config["network"] = self.network
        return payment

    def check_payment(self, answer, currency, amount):
        """On a slow machine both orders may expire."""
        is_settled = answer["status"] == "settled"
        assert is_settled or answer["reason"]["code"] == "AB03", answer
        credits = {name: self.payee.get_balance(name) - OPENING_BALANCE for name in self.payee.accounts}
        assert credits == {"EUR": 0, "KWD": 0} | {currency: amount * is_settled}

    def restore_first_order(self):
        """Returns the answer of a journal that has only the first order."""
        self.gateway.restore_backup(self.directory / "with_order")
        self.gateway.restart_process()
        return self.gateway.wait_for_decision("pay-1")


@pytest.fixture(name="scenario")
def provide_scenario(devnet, tmp_path):
    with ExitStack() as stack:
        yield Scenario(stack, stack.enter_context(create_banks(devnet, tmp_path, has_members=True)), tmp_path)


def test_later_resend_does_not_settle_after_the_ledger_has_forgotten_the_first_order(scenario):
    payment = scenario.lose_open_order()
    second_proxy = scenario.start_proxy()
    scenario.gateway.restart_process()
    scenario.send_delayed(second_proxy, payment | {"created_at": format_time(25)})
    scenario.first_proxy.release_submissions()
    wait_for_lifetime(scenario.payer, scenario.payee)
    second_proxy.release_submissions()
    scenario.check_payment(scenario.gateway.wait_for_decision("pay-1"), "EUR", 1250)


def test_first_order_does_not_settle_after_the_ledger_has_forgotten_an_earlier_resend(scenario):
    payment = scenario.lose_open_order(created_at=format_time(25))
    scenario.gateway.restart_process()
    answer = scenario.gateway.send_payment(payment | {"created_at": format_time()})
    wait_for_lifetime(scenario.payer, scenario.payee)
    scenario.first_proxy.release_submissions()
    scenario.check_payment(answer, "EUR", 1250)
    if answer["status"] == "settled":
        view = scenario.payee.gateway.wait_for_incoming(scenario.payer.bic, "pay-1")
        assert view["status"] == scenario.restore_first_order() == answer


def test_first_order_does_not_settle_after_a_resend_in_another_currency(scenario):
    payment = scenario.lose_open_order(created_at=format_time(25))
    # Otherwise the payee refuses the second currency.
    scenario.payee.gateway.restore_backup(scenario.directory / f"backup-{scenario.payee.bic}")
    start_gateways(scenario.payer, scenario.payee)
    answer = scenario.gateway.send_payment(payment | {"currency": "KWD"})
    scenario.first_proxy.release_submissions()
    scenario.check_payment(answer, "KWD", 12500)
    if answer["status"] == "settled":
        assert scenario.restore_first_order()["reason"]["code"] == "AM05"
        scenario.check_payment(answer, "KWD", 12500)


@pytest.mark.bug(2060)
def test_payee_does_not_reject_a_settled_payment_when_its_claimed_order_expires(scenario, devnet):
    payer, payee, node_url = scenario.payer, scenario.payee, scenario.network["nodes"][0]
    proxy, token_path = StaleLookupProxy(scenario.stack, node_url), devnet.directory / "operator.token"
    payee.gateway.config["network"] = scenario.network | {"nodes": [proxy.url], "token_file": str(token_path)}
    payee.gateway.restart_process()
    payment = payer.build_payment(payee, "pay-1")

    def is_order_time_expired():
        created_ms = int(datetime.fromisoformat(payment["created_at"]).timestamp() * 1000)
        orders = [{"from": payer.account, "reference": "01" * 16, "created_ms": created_ms}]
        headers = {"Authorization": f"Bearer {token_path.read_text()}"}
        response = proxy.http.post("/v1/payments/lookup", json=orders, headers=headers)
        # A node that is briefly behind refuses the lookup, and is asked again.
        return '"expired"' in response.text

    def get_incoming_status():
        return payee.gateway.http.get(f"/v1/incoming-payments/{payer.bic}/pay-1").raise_for_status().json()["status"]

    def wait_for_replays(replay_count):
        wait_for_value(lambda: proxy.replay_count >= replay_count or get_incoming_status()["status"] != "pending")

    scenario.send_delayed(scenario.first_proxy, payment)
    proxy.stale_reference = bytes.fromhex(get_incoming_status()["reference"])
    wait_for_replays(1)
    scenario.first_proxy.release_submissions()
    answer = payer.gateway.wait_for_decision("pay-1")
    wait_for_value(is_order_time_expired)
    # One whole attempt then lies after the expiry.
    wait_for_replays(proxy.replay_count + 3)
    proxy.stale_reference = None
    scenario.check_payment(answer, "EUR", 1250)
    with check_regression():
        assert payee.gateway.wait_for_incoming(payer.bic, "pay-1")["status"]["status"] == answer["status"]


@pytest.mark.bug(3230)
def test_payee_does_not_reject_a_resend_when_its_first_order_expires(scenario, devnet):
    payer, payee, node_url = scenario.payer, scenario.payee, scenario.network["nodes"][0]

    def get_incoming_status():
        return payee.gateway.http.get(f"/v1/incoming-payments/{payer.bic}/pay-1").raise_for_status().json()["status"]

    payment = scenario.lose_open_order()
    reference = bytes.fromhex(get_incoming_status()["reference"])
    claimed_reference = reference[:-1] + bytes([reference[-1] | 1])
    payer_proxy, payee_proxy = (ReferenceProxy(scenario.stack, node_url, claimed_reference) for _ in range(2))
    payee_proxy.is_delaying = False
    token_file = str(devnet.directory / "operator.token")
    payee.gateway.config["network"] = scenario.network | {"nodes": [payee_proxy.url], "token_file": token_file}
    payer.gateway.config["network"] = scenario.network | {"nodes": [payer_proxy.url]}
    payee.gateway.restart_process()
    payer.gateway.restart_process()
    scenario.send_delayed(payer_proxy, payment | {"created_at": format_time(25)})
    wait_for_lifetime(payer, payee)
    # One whole attempt of the payee then lies after the expiry of the first order.
    lookup_count = payee_proxy.lookup_count + 3
    wait_for_value(lambda: payee_proxy.lookup_count >= lookup_count or get_incoming_status()["status"] != "pending")
    payer_proxy.release_submissions()
    answer = payer.gateway.wait_for_decision("pay-1")
    scenario.check_payment(answer, "EUR", 1250)
    with check_regression():
        view = payee.gateway.wait_for_incoming(payer.bic, "pay-1")
        assert view["status"]["status"] == answer["status"]
        assert answer["status"] != "settled" or view["commitment"]["is_verified"]


@pytest.mark.bug(3326)
def test_restored_payee_does_not_reject_a_settled_payment_whose_second_offer_it_refused(scenario):
    payer, payee = scenario.payer, scenario.payee

    def refuse_offers(views):
        return 200, [{"id": view["instruction"]["id"], "accepted": False} for view in views]

    scenario.send_delayed(scenario.first_proxy, payer.build_payment(payee, "pay-1", created_at=format_time(25)))
    payer.gateway.kill_process()
    payee.gateway.restore_backup(scenario.directory / f"backup-{payee.bic}")
    url = scenario.stack.enter_context(run_webhook(refuse_offers))
    payee.gateway.config["webhooks"] = {"acceptance_url": url, "token_file": "webhook.token"}
    cancel_proxy = scenario.start_proxy()
    start_gateways(payer, payee)
    wait_for_value(lambda: cancel_proxy.submissions)
    scenario.first_proxy.release_submissions()
    cancel_proxy.release_submissions()
    status = payer.gateway.wait_for_decision("pay-1")["status"]
    # On a slow machine the order may expire.
    assert payee.get_balance() == OPENING_BALANCE + 1250 * (status == "settled")
    with check_regression():
        assert payee.gateway.wait_for_incoming(payer.bic, "pay-1")["status"]["status"] == status
    if status == "settled":
        assert wait_for_value(lambda: find_payment_entry(payee))["instruction"]["id"] == "pay-1"


def find_payment_entry(bank):
    entries = bank.gateway.http.get("/v1/accounts/EUR/entries").raise_for_status().json()["entries"]
    return next((entry for entry in entries if entry["amount"] == "12.50"), None)


@pytest.mark.bug(3323)
@pytest.mark.parametrize("resend_stage", ["new", "submitted", "awaiting_approval"])
def test_restored_gateway_does_not_confirm_a_payment_to_another_creditor(scenario, resend_stage):
    """`resend_stage` is that of the second payment when the first one settles."""
    payer, payee, gateway = scenario.payer, scenario.payee, scenario.gateway
    first = scenario.lose_open_order(created_at=format_time(25), creditor={"name": "Alice", "iban": payee.iban})
    second = first | {"creditor": {"name": "Bob", "iban": payee.iban}}
    if resend_stage == "awaiting_approval":
        gateway.config["accounts"][0]["approval_threshold"] = "1"
    proxy = scenario.start_proxy()
    gateway.restart_process()
    if resend_stage != "new":
        assert gateway.post_payment(second, wait_ms=0).json()["stage"] == resend_stage
    scenario.first_proxy.release_submissions()
    # On a slow machine the order may expire.
    if is_paid := payee.get_balance() > OPENING_BALANCE:
        wait_for_value(lambda: find_payment_entry(payer))
    proxy.release_submissions()
    if resend_stage == "awaiting_approval":
        assert gateway.review_payment("pay-1", True).is_success
    answer = gateway.post_payment(second).json()
    with check_regression():
        assert answer.get("code") == "id_reused" or gateway.wait_for_decision("pay-1")["status"] == "rejected"
    if resend_stage == "new" and is_paid:
        # The deadline changes the transaction id, but not the message.
        assert gateway.send_payment(first | {"deadline": format_time(3600)})["status"] == "settled"
