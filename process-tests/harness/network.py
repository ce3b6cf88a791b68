"""Ports, simulated hosts and their firewalls."""

import contextlib
import os
import random
import socket
import subprocess
from collections.abc import Sequence

from harness.namespaces import require_private_namespaces
from harness.processes import run_command, set_parent_death_signal, stop_processes
from harness.waiting import require_condition

LOOPBACK_ADDRESS = "127.0.0.1"
BRIDGE_ADDRESS = "10.213.0.1"


def find_free_ports(port_count: int = 1) -> int:
    """Returns the first of port_count consecutive free loopback ports, below those of `lorvik cluster start`."""
    while True:
        # Chromium refuses several ports up to 10080.
        first_port = random.SystemRandom().randrange(10_100, 11_900)
        ports = range(first_port, first_port + port_count)
        if not _returned_ports.isdisjoint(ports):
            continue
        with contextlib.suppress(OSError):
            for port in ports:
                with socket.socket() as listener:
                    listener.bind((LOOPBACK_ADDRESS, port))
            _returned_ports.update(ports)
            return first_port


# A caller may not have bound its ports yet.
_returned_ports: set[int] = set()


class Host:
    """A network namespace, which a command enters with command_prefix."""

    def __init__(self, address: str, command_prefix: Sequence[str] = ()) -> None:
        require_private_namespaces()
        self.address, self.command_prefix = address, list(command_prefix)

    def configure_interfaces(self, *ip_commands: str) -> None:
        run_command(*self.command_prefix, "ip", "-batch", "-", input_text="\n".join(ip_commands) + "\n")

    def set_firewall(self, input_rules: Sequence[str], output_rules: Sequence[str]) -> None:
        """Replaces the host's nftables rules."""
        chains = "".join(
            f"chain {hook} {{ type filter hook {hook} priority 0;\n" + "\n".join(rules) + "\n}\n"
            for hook, rules in (("input", input_rules), ("output", output_rules))
        )
        ruleset = f"table ip faults\ndelete table ip faults\ntable ip faults {{\n{chains}}}\n"
        run_command(*self.command_prefix, "nft", "-f", "-", input_text=ruleset)


class Bridge:
    """Connects the script's host, at BRIDGE_ADDRESS, to further hosts, which end when stack closes."""

    def __init__(self, stack: contextlib.ExitStack) -> None:
        self.stack = stack
        self.hosts: dict[str, Host] = {}
        self.script_host = Host(BRIDGE_ADDRESS)
        self.script_host.configure_interfaces(
            "link add br0 address 02:00:00:00:00:01 type bridge",
            f"addr add {BRIDGE_ADDRESS}/24 dev br0",
            "link set br0 up",
        )

    def get_host(self, name: str) -> Host:
        """Returns the host with this name, which the first call creates."""
        if name not in self.hosts:
            self.hosts[name] = self.create_host(len(self.hosts) + 2)
        return self.hosts[name]

    def detach_hosts(self, names: Sequence[str]) -> None:
        """Makes these hosts silent at once, as the loss of their switch does."""
        self.configure_links(names, "nomaster")

    def attach_hosts(self, names: Sequence[str]) -> None:
        self.configure_links(names, "master br0")

    def delete_links(self) -> None:
        """Allows another Bridge in the script's namespace."""
        deletions = (f"link del veth{host.address.rpartition('.')[2]}" for host in self.hosts.values())
        self.script_host.configure_interfaces(*deletions, "link del br0")

    def configure_links(self, names: Sequence[str], setting: str) -> None:
        numbers = (self.hosts[name].address.rpartition(".")[2] for name in names)
        self.script_host.configure_interfaces(*(f"link set veth{number} {setting}" for number in numbers))

    def create_host(self, number: int) -> Host:
        holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"], preexec_fn=set_parent_death_signal)
        self.stack.callback(stop_processes, holder)
        namespace = f"/proc/{holder.pid}/ns/net"
        require_condition(lambda: os.readlink(namespace) != os.readlink("/proc/self/ns/net"), 10, "a network namespace")
        self.script_host.configure_interfaces(
            f"link add veth{number} type veth peer name eth0 netns {holder.pid}", f"link set veth{number} master br0 up"
        )
        host = Host(f"10.213.0.{number}", ["nsenter", f"--net={namespace}"])
        host.configure_interfaces("link set lo up", f"addr add {host.address}/24 dev eth0", "link set eth0 up")
        return host
