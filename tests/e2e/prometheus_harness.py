"""The real Prometheus, with the shipped alert rules."""

import json
import socket
import urllib.parse

from harness import SOURCE_DIRECTORY, fetch_text, wait_until

RULES = SOURCE_DIRECTORY / "packaging/prometheus/alerts.yml"


class Prometheus:
    """Scrapes `hosts`, as `host list` gives them. Each host's name is its instance label."""

    def __init__(self, spawn, directory, hosts):
        targets = [{"targets": [host["metrics_url"].split("/")[2]],
                    "labels": {"instance": host["name"]}} for host in hosts]
        # JSON is also YAML.
        (directory / "prometheus.yml").write_text(json.dumps({
            "global": {"scrape_interval": "500ms", "evaluation_interval": "500ms"},
            "rule_files": [str(RULES)],
            "scrape_configs": [{"job_name": "cutover", "static_configs": targets}],
        }))
        with socket.create_server(("127.0.0.1", 0)) as listener:
            address = f"127.0.0.1:{listener.getsockname()[1]}"
        process = spawn(
            f"--config.file={directory}/prometheus.yml", f"--storage.tsdb.path={directory}/data",
            f"--web.listen-address={address}", program="prometheus")
        assert any("Server is ready" in line for line in process.stderr)
        self.api_url = f"http://{address}/api/v1"
        wait_until(lambda: len(self.query_values("up")) == len(targets), "every host is scraped")

    def query_values(self, expression):
        page = fetch_text(f"{self.api_url}/query?query={urllib.parse.quote(expression)}")
        return [float(result["value"][1]) for result in json.loads(page)["data"]["result"]]

    def list_alerts(self):
        """Return the labels of each alert that is pending or firing, and its state."""
        alerts = json.loads(fetch_text(f"{self.api_url}/alerts"))["data"]["alerts"]
        return [{**alert["labels"], "state": alert["state"]} for alert in alerts]

    def wait_for_alert(self, name):
        """Return the labels of the first alert with `name` that fires."""
        return wait_until(lambda: [alert for alert in self.list_alerts()
                                   if (alert["alertname"], alert["state"]) == (name, "firing")],
                          f"{name} fires")[0]
