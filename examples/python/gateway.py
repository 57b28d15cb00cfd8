"""A client of `tarnwell gateway` and a receiver of its webhooks, with the standard library only."""

import base64
import hmac
import http.client
import http.server
import json
import time
import urllib.parse
from pathlib import Path

RETRY_TIMEOUT_SECONDS = 300
MAX_WEBHOOK_AGE_SECONDS = 300


class GatewayError(Exception):
    """A problem that no repeat of the request can solve."""


class Gateway:
    def __init__(self, directory):
        directory = Path(directory)
        self.config = json.loads((directory / "gateway.json").read_text())
        self.token = (directory / "token").read_text().strip()
        secret = (directory / "webhook-secret").read_text().strip()
        self.webhook_secret = base64.b64decode(secret.removeprefix("whsec_"))

    def open_wallet(self, ledger, name):
        return self.send_request("POST", "/v1/wallets", {"ledger": ledger, "name": name})

    def get_resource(self, path):
        return self.send_request("GET", path)

    def post_once(self, path, idempotency_key, body=None):
        """Returns the final outcome. Its status is "completed", or else it has a reason."""
        return self.send_request("POST", path, body, {"Idempotency-Key": idempotency_key})

    def send_request(self, method, path, body=None, headers=None):
        """Repeats the request unchanged until its answer is final."""
        headers = {"Authorization": f"Bearer {self.token}", **(headers or {})}
        deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            connection = http.client.HTTPConnection("127.0.0.1", self.config["port"], timeout=90)
            try:
                connection.request(method, path, body and json.dumps(body), headers)
                response = connection.getresponse()
                document = json.load(response)
                if response.status in (200, 402):
                    return document
                if not document["retryable"]:
                    raise GatewayError(f"{method} {path}: {document['detail']}")
            except (OSError, http.client.HTTPException):
                pass  # The gateway is restarting, and the request may have applied.
            finally:
                connection.close()
            time.sleep(0.2)
        raise TimeoutError(f"{method} {path} has no final answer; repeat it later")

    def is_authentic(self, headers, body):
        """Verifies a webhook's signature and age, as https://www.standardwebhooks.com specifies."""
        timestamp = headers.get("webhook-timestamp", "")
        content = f"{headers.get('webhook-id')}.{timestamp}.".encode() + body
        expected = b"v1," + base64.b64encode(hmac.digest(self.webhook_secret, content, "sha256"))
        signatures = headers.get("webhook-signature", "").encode().split()
        return (
            any(hmac.compare_digest(expected, signature) for signature in signatures)
            and abs(time.time() - int(timestamp)) <= MAX_WEBHOOK_AGE_SECONDS
        )

    def create_webhook_server(self, store_event):
        """Returns a server at webhook_url, which acknowledges an event after store_event returns."""
        gateway = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers.get("content-length", 0)))
                is_authentic = gateway.is_authentic(self.headers, body)
                if is_authentic:
                    store_event(json.loads(body))
                self.send_response(204 if is_authentic else 401)
                self.end_headers()

            def log_message(self, *_):
                pass

        url = urllib.parse.urlsplit(self.config["webhook_url"])
        return http.server.ThreadingHTTPServer((url.hostname, url.port), Handler)


def require_completed(outcome):
    if outcome["status"] != "completed":
        raise GatewayError(f"expected the status completed, actual {outcome}")
    return outcome
