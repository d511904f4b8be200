"""Injects disk faults into a process through the preloaded library disk_faults.c."""

import os
import pathlib
import subprocess
from unittest import mock


class DiskFaults:
    """Processes that start with `environment` follow the rules of the last set_rules."""

    def __init__(self, directory):
        library_path = directory / "disk_faults.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path,
                        pathlib.Path(__file__).with_suffix(".c")], check=True)
        self.rule_path = directory / "disk_fault_rules"
        self.environment = {"LD_PRELOAD": str(library_path), "DISK_FAULT_FILE": str(self.rule_path)}

    def patch_environment(self):
        """Returns a context in which new processes inherit `environment`."""
        return mock.patch.dict(os.environ, self.environment)

    def set_rules(self, *rules):
        """disk_faults.c defines the syntax, for example "read commits/ errno 5"."""
        temporary_path = self.rule_path.with_suffix(".tmp")
        temporary_path.write_text("".join(f"{rule}\n" for rule in rules))
        temporary_path.replace(self.rule_path)

    def has_blocked(self, value):
        """Whether a call has reached the rule that ends with "block VALUE"."""
        return pathlib.Path(f"{self.rule_path}.blocked.{value}").exists()
