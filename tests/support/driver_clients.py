"""The programs of tests/drivers, which `make driver-clients` builds."""

from support.cluster import REQUEST_TIMEOUT_SECONDS, ROOT_DIRECTORY, LocalCluster
from support.tenants import Tenant

CLIENT_DIRECTORY = ROOT_DIRECTORY / "build/drivers"
CLIENT_COMMANDS = {
    "go": [f"{CLIENT_DIRECTORY}/go/client"],
    "java": ["java", "-cp", f"{CLIENT_DIRECTORY}/java:{CLIENT_DIRECTORY}/java/target/dependency/*", "Client"],
    "node": ["node", f"{CLIENT_DIRECTORY}/node/client.js"],
    "rust": [f"{CLIENT_DIRECTORY}/rust/target/debug/client"],
}
JAVA_TIMEOUTS = " ".join(
    f"-Ddatastax-java-driver.{setting}={REQUEST_TIMEOUT_SECONDS}s"
    for setting in ("basic.request.timeout", "advanced.connection.init-query-timeout")
)


def make_client_command(language: str, cluster: LocalCluster, tenant: Tenant) -> list[str]:
    address = [cluster.nodes[0].cql_host, str(cluster.cql_port)]
    return [*CLIENT_COMMANDS[language], *address, *tenant.credentials, tenant.name]
