"""Which faults strike which cluster. The seed decides their order and details, and the clients' choices."""

from dataclasses import dataclass

from . import failpoints
from . import faults as f
from . import moments as m


@dataclass
class Scenario:
    nodes: int
    faults: list
    load: bool = True

    @property
    def false_clocks(self):
        return f.clock_jump in self.faults


def at_failpoints(part, parts):
    return [failpoints.fault_at(name, action) for name in failpoints.names()[part::parts] for action in ("crash", "stop")]


PROCESSES = [f.kill, f.pause, f.long_pause, f.kill_part, f.storm, f.rolling_restart]
OUTAGES = [f.stop_all, f.stop_all_one_missing, f.stop_all_one_old]
PARTITIONS = [f.partition, f.no_majority, f.one_way, f.two_workers_apart]
SLOWNESS = [f.slow_node, f.loss, f.delay]
DISKS = [f.empty_disk, f.old_disk, f.full_disk, f.room_on_two_disks, f.two_disks_lost]
CORRUPTION = [f.flipped_bits, f.truncated_files, f.spoiled_catalog, f.both_copies_spoiled]
MEMBERSHIP = [f.drain_and_remove, f.gone_for_good, f.drain_amid_kills, f.return_after_removal]
CONFUSION = [f.forgetful_voter, f.flapping]

SUITE = {
    "calm": Scenario(4, [f.change_rules, f.clock_jump, f.clock_jump] * 2),
    "processes": Scenario(5, PROCESSES * 2),
    "outages": Scenario(5, OUTAGES * 2),
    "partitions": Scenario(5, PARTITIONS * 2),
    "confusion": Scenario(5, CONFUSION * 2),
    "confusion-three": Scenario(3, CONFUSION * 2),
    "readers": Scenario(5, [m.slow_reader, m.kills_under_a_reader], load=False),
    "large": Scenario(5, [m.kills_in_large_nights], load=False),
    "slowness": Scenario(5, SLOWNESS),
    "disks": Scenario(5, DISKS * 2),
    "corruption": Scenario(5, CORRUPTION * 2),
    "membership": Scenario(6, MEMBERSHIP),
    "three-nodes": Scenario(3, [f.kill, f.pause, f.partition, f.empty_disk, f.old_disk, f.stop_all, f.stop_all_one_old] * 2),
    **{f"failpoints-{part + 1}": Scenario(5, at_failpoints(part, 5)) for part in range(5)},
    "round-30": Scenario(5, [m.crash_in_round_30(rebuild, returns) for rebuild in (False, True) for returns in (False, True)], load=False),
    "durable": Scenario(5, [m.lose_disk_after_publication, m.lose_disks_after_acknowledgement] * 2, load=False),
    "durable-three": Scenario(3, [m.lose_disk_after_publication, m.lose_disks_after_acknowledgement, m.one_of_three_down], load=False),
}

SCENARIOS = SUITE | {
    "everything": Scenario(7, PROCESSES + OUTAGES + PARTITIONS + SLOWNESS + DISKS + CORRUPTION + MEMBERSHIP + CONFUSION + [f.clock_jump]),
}

# Each planted bug, the scenario that should expose it, and the promises of which one must then be found broken.
PLANTED = {
    "stale-read": ("partitions", {"rising"}),
    "superseded-publication": ("processes", {"exact"}),
    "early-acknowledgement": ("durable", {"saved"}),
    "resume-without-delta": ("round-30", {"exact"}),
    "omitted-batch": ("calm", {"exact", "saved"}),
}
