"""The cluster of core/cluster.py with three nodes of all roles, gateways and an HTTP client. FIRST_PORT fixes its ports."""

import http.client
import os
import ssl

import cluster

ROLES = {**{f"n{index}": ["controller", "ingest", "worker", "sequencer"] for index in (1, 2, 3)}, "g1": ["gateway"]}

if "FIRST_PORT" in os.environ:
    cluster.find_free_ports = lambda count: list(range(int(os.environ["FIRST_PORT"]), int(os.environ["FIRST_PORT"]) + count))


class HttpCluster(cluster.Cluster):
    def __init__(self, roles_by_name=ROLES, **options):
        super().__init__(roles_by_name, **options)
        self.context = None

    def open_connection(self, gateway="g1", timeout_seconds=60):
        if self.context is None:
            context = ssl.create_default_context(cafile=self.directory / "credentials/ca.pem")
            context.check_hostname = False
            context.load_cert_chain(self.directory / "credentials/admin.pem")
            self.context = context
        return http.client.HTTPSConnection("127.0.0.1", self.nodes[gateway]["port"] + 1, timeout=timeout_seconds, context=self.context)

    def send_request(self, method, path, body=None, **options):
        """Returns the status, the body and the cursor header. The status is 0 if there is no response."""
        connection = self.open_connection(**options)
        try:
            connection.request(method, path, body.encode() if body else None)
            response = connection.getresponse()
            return response.status, response.read().decode(), response.getheader("Sealflow-Cursor")
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error), None
        finally:
            connection.close()
