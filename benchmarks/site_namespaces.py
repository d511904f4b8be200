"""One network namespace per site, joined by rate-limited veth pairs. Needs root and iproute2."""

import contextlib
import os
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any


@dataclass(frozen=True)
class Site:
    namespace: str
    address: str

    def wrap_command(self, command: list[str]) -> list[str]:
        return ["ip", "netns", "exec", self.namespace, *command]


# Each namespace has a device of this name that holds the site's address.
SITE_DEVICE = "site"


def run_in_site(site: Site, command: str) -> None:
    subprocess.run(site.wrap_command(command.split()), check=True)


def connect_sites(first: Site, second: Site, device: str, mbit_per_second: float) -> None:
    # Jumbo frames keep headers under 1% of the rate.
    run_in_site(first, f"ip link add {device} mtu 9000 type veth "
                       f"peer name {device} mtu 9000 netns {second.namespace}")
    for source, destination in [(first, second), (second, first)]:
        run_in_site(source, f"ip address add {source.address} peer {destination.address} "
                            f"dev {device}")
        run_in_site(source, f"ip link set {device} up")
        run_in_site(source, f"tc qdisc add dev {device} root tbf rate {mbit_per_second}mbit "
                            "burst 96kb latency 1s")


@contextlib.contextmanager
def create_sites(names: list[str], links: list[dict[str, Any]]) -> Iterator[dict[str, Site]]:
    """Yields the sites by name. `links` is the configuration's; round_trip_ms is not imposed."""
    sites = {name: Site(f"farpipe-{os.getpid()}-{index}", f"198.18.0.{index + 1}")
             for index, name in enumerate(names)}
    with contextlib.ExitStack() as cleanup:
        for site in sites.values():
            subprocess.run(["ip", "netns", "add", site.namespace], check=True)
            cleanup.callback(subprocess.call, ["ip", "netns", "delete", site.namespace])
            run_in_site(site, "ip link set lo up")
            run_in_site(site, f"ip link add {SITE_DEVICE} up type veth")
            run_in_site(site, f"ip address add {site.address} dev {SITE_DEVICE}")
            run_in_site(site, "ip link set veth0 up")
        for index, link in enumerate(links):
            first, second = link["sites"]
            connect_sites(sites[first], sites[second], f"link{index}", link["mbit_per_second"])
        yield sites
