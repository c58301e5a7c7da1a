"""A Java client that is generated from the gateway's OpenAPI document pays."""

import os
import subprocess
from pathlib import Path

from devnet_process import require_program, skip_test
from gateway_fixtures import provide_banks, provide_devnet  # noqa: F401
from gateway_process import OPENING_BALANCE, TOKENS, start_gateways

ANNOTATION_CLASS_PATH = "/usr/share/java/geronimo-annotation-1.3-spec.jar"


def test_generated_java_client_pays(banks, tmp_path):
    # The generator's jar also contains the JSON library that its clients use.
    jar_path = os.environ.get("QLEDGER_OPENAPI_GENERATOR", "")
    if not os.path.isfile(jar_path):
        skip_test("QLEDGER_OPENAPI_GENERATOR names no file; scripts/test installs the generator")
    payer, payee = banks
    start_gateways(*banks)

    def run_program(name, *arguments):
        command = [require_program(name), *arguments]
        result = subprocess.run(command, cwd=tmp_path, stdout=subprocess.PIPE, text=True, timeout=600)
        assert result.returncode == 0, result.stdout
        return result.stdout

    (tmp_path / "openapi.json").write_bytes(payer.gateway.http.get("/openapi.json").content)
    options = "generate --input-spec openapi.json --generator-name java --library native --output client"
    run_program("java", "-jar", jar_path, *options.split(), "--additional-properties=openApiNullable=false")
    sources = [*tmp_path.glob("client/src/main/**/*.java"), Path(__file__).with_name("java") / "Pay.java"]
    run_program("javac", f"--class-path={jar_path}:{ANNOTATION_CLASS_PATH}", "-d", "classes", *sources)
    arguments = [str(payer.gateway.http.base_url).rstrip("/"), TOKENS["payer"], payer.iban, payee.iban]
    output = run_program("java", f"--class-path=classes:{jar_path}", "Pay", *arguments)
    assert output.split() == ["settled", "true", "true", "CH20", "credit"]
    assert payee.get_balance() == OPENING_BALANCE + 1250
