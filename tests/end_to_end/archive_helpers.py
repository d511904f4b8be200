"""What the tests of checkpoint.archive share."""

import os
import re
import shutil

from fork_helpers import read_commits
from launched_run import wait_until
from worker_cluster import FixedAddressGroup

MANIFEST_PATTERN = r"farpipe-1/steps/(\d+)-\w{32}-(\d+)/manifest-\w{32}"


def list_keys(directory):
    """A run may be deleting meanwhile."""
    return sorted(os.path.relpath(os.path.join(parent, name), directory)
                  for parent, _, names in os.walk(directory) for name in names)


def list_archived_steps(keys):
    """Returns (run index, step) of each manifest."""
    return sorted({(int(match[1]), int(match[2])) for key in keys
                   if (match := re.search(MANIFEST_PATTERN, key))})


def find_state_path(directory, step, stage):
    [path] = directory.glob(f"farpipe-1/steps/*-{step:09}/stage{stage}-*")
    return path


def flip_bit(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


class ArchivedCluster(FixedAddressGroup):
    """Workers that are started by hand, with an archive. `members` has (stage, site) by name."""

    def __init__(self, run, location, members, settings=None):
        super().__init__(run, {"checkpoint.archive": str(location), **(settings or {})},
                         names="".join(members))
        self.members = members

    def start_members(self, *arguments, names=None):
        for name in names or self.members:
            stage, site = self.members[name]
            self.start(name, stage, *arguments, site=site, join=self.names)

    def lose_disks(self):
        self.kill(*self.processes)
        shutil.rmtree(self.run.output_directory, ignore_errors=True)

    def wait_for_archive(self, name, step):
        """Returns the status's entry once it shows `step` or a later one."""
        return self.wait_for_status(name, lambda status: status["archive"]["newest_step"] >= step,
                                    f"step {step} is archived")["archive"]

    def wait_for_restore(self):
        """Returns the step from which the members' last start has resumed.

        A member restores nothing, or a later step, if it joins peers that have advanced already.
        """
        return min(wait_until(
            lambda: [int(step) for name in self.members
                     for step in re.findall(r"Restored step (\d+) ", self.read_log(name))],
            "a member has restored a step", self.processes.values()))

    def list_computed_steps(self, name):
        return sorted({event["step"] for event in self.run.read_events(name, "update")})

    def check_commits(self, expected):
        for name in self.members:
            assert read_commits(self.get_directory(name)) == expected, name
