"""Which faults strike which cluster. The seed decides their order and details, and the clients' choices."""

from dataclasses import dataclass

from .consortium import scenes as consortium
from .kinds import (
    arranged,
    backups,
    catalogs,
    clauses,
    datasets,
    disks,
    drafts,
    failpoints,
    hindrances,
    integrity,
    moments,
    operations,
    overload,
    partitions,
    processes,
    purges,
    relief,
    rivals,
    runaways,
    sealing,
    shares,
    stages,
    upper,
    zones,
)
from .nights import scenes as nights
from .trial import Trial


@dataclass
class Scenario:
    nodes: int
    faults: list
    load: bool = True
    inquiries: bool = False
    look_ups: bool = False
    updates: bool = False
    graph_store: bool = False
    beginning: object = Trial.begin
    ending: object = Trial.conclude
    triples: int = 4000
    zones: str = ""

    @property
    def false_clocks(self):
        return processes.clock_jump in self.faults


def at_failpoints(part, parts):
    return [
        failpoints.fault_at(name, action) for name in failpoints.names()[part::parts] for action in ("crash", "stop")
    ]


def of_nights(nodes, faults):
    return Scenario(nodes, faults, load=False, beginning=nights.begin, ending=nights.conclude)


def of_consortium(nodes, faults):
    return Scenario(nodes, faults, load=False, beginning=consortium.begin, ending=consortium.conclude)


PROCESSES = [
    processes.kill,
    processes.pause,
    processes.long_pause,
    processes.kill_part,
    processes.storm,
    operations.rolling_restart,
]
OUTAGES = [processes.stop_all, processes.stop_all_one_missing, processes.stop_all_one_old]
PARTITIONS = [partitions.partition, partitions.no_majority, partitions.one_way, partitions.two_workers_apart]
SLOWNESS = [processes.slow_node, partitions.loss, partitions.delay]
DISKS = [disks.empty_disk, disks.old_disk, disks.full_disk, disks.room_on_two_disks, disks.two_disks_lost]
CORRUPTION = [disks.flipped_bits, disks.truncated_files, disks.spoiled_catalog, disks.both_copies_spoiled]
MEMBERSHIP = [
    operations.drain_and_remove,
    operations.gone_for_good,
    operations.drain_amid_kills,
    operations.return_after_removal,
]
TWO_COPIES = [disks.two_disks_lost, disks.both_copies_spoiled]
CONFUSION = [disks.forgetful_voter, partitions.flapping]

SUITE = {
    "calm": Scenario(4, [operations.change_rules, processes.clock_jump, processes.clock_jump] * 2),
    "processes": Scenario(5, PROCESSES * 2),
    "deposed": Scenario(5, [processes.depose(pause) for pause in (False, True)] * 2),
    "outages": Scenario(5, OUTAGES * 2),
    "partitions": Scenario(5, PARTITIONS * 2),
    "left-behind": Scenario(5, [partitions.left_behind(coordinator) for coordinator in (False, True)], load=False),
    "confusion": Scenario(5, CONFUSION * 2),
    "confusion-three": Scenario(3, CONFUSION * 2),
    "broken-reasoner": Scenario(5, [failpoints.in_every_attempt("crash"), failpoints.in_every_attempt("stop")]),
    "broken-reasoners": Scenario(
        5, [failpoints.in_every_attempt_everywhere("crash"), failpoints.in_every_attempt_everywhere("stop")]
    ),
    "readers": Scenario(5, [moments.slow_reader, moments.kills_under_a_reader], load=False),
    "large": Scenario(5, [moments.kills_in_large_nights], load=False),
    "slowness": Scenario(5, SLOWNESS),
    "relief": Scenario(5, [relief.short_of_cores, relief.shortage_that_moves], look_ups=True),
    "stand-ins": Scenario(5, [relief.version_made_with_stand_ins], load=False),
    "slow-links": Scenario(
        5, [hindrances.slow_link(incoming, coordinator) for incoming in (False, True) for coordinator in (False, True)]
    ),
    "saturated-links": Scenario(5, [hindrances.saturated_links], load=False),
    "full-load": Scenario(4, [overload.kill_at_full_load(coordinator) for coordinator in (False, True)], load=False),
    "dataflow-cut": Scenario(5, [hindrances.dataflow_cut], load=False),
    "wrong-mtu": Scenario(4, [hindrances.wrong_mtu], load=False),
    "wrong-mtu-cancelled": Scenario(4, [hindrances.wrong_mtu_amid_cancellations], load=False),
    "wrong-mtu-cancelled-soon": Scenario(4, [hindrances.wrong_mtu_amid_quick_cancellations], load=False),
    "wrong-mtu-dataflow": Scenario(4, [hindrances.wrong_mtu_of_dataflow], load=False),
    "barred-voters": Scenario(7, [hindrances.barred_voters] * 4, load=False),
    "withdrawals": Scenario(3, [hindrances.hail_of_withdrawals], load=False),
    "held-back": Scenario(5, [clauses.withdrawals_held_back], load=False),
    "clauses": Scenario(
        5,
        [clauses.last_three_versions, clauses.scheduled_runs, clauses.stranger],
        load=False,
        ending=clauses.damaged_backup,
    ),
    "cancellations": Scenario(5, [runaways.cancellations] * 2),
    "purge-old-disk": Scenario(5, [purges.away_and_old]),
    "purge-crashes": Scenario(5, [purges.crash_at_each_stage]),
    "runaway": Scenario(4, [runaways.runaway], load=False),
    "disks": Scenario(5, DISKS * 2),
    "disks-in-turn": Scenario(3, [disks.disks_replaced_in_turn], load=False),
    "vanished-disk": Scenario(5, [disks.vanished_disk] * 3),
    "corruption": Scenario(5, CORRUPTION * 2),
    "damage-in-passing": Scenario(
        5, [integrity.flips_in_a_run, integrity.flips_in_a_merge, integrity.flips_in_transfers]
    ),
    "wrong-files": Scenario(5, [integrity.swapped_names, integrity.pipes_for_files]),
    "foreign-files": Scenario(
        5,
        [integrity.foreign_files, integrity.foreign_disk, integrity.no_good_copy],
        load=False,
        beginning=integrity.after_an_earlier_cluster,
    ),
    "hanging-disk": Scenario(5, [integrity.hanging_disk(coordinator) for coordinator in (False, True)]),
    "hanging-catalog": Scenario(5, [integrity.hanging_catalog]),
    "hanging-disk-in-a-run": Scenario(5, [integrity.hanging_disk_in_a_run], load=False),
    "membership": Scenario(6, MEMBERSHIP),
    "zones": Scenario(9, zones.LOSSES, zones="aaabbbccc"),
    "zones-of-two": Scenario(
        6, zones.LOSSES, load=False, updates=True, ending=Trial.conclude_updates, zones="aabbcc"
    ),
    "three-nodes": Scenario(
        3,
        [
            processes.kill,
            processes.pause,
            partitions.partition,
            disks.empty_disk,
            disks.old_disk,
            processes.stop_all,
            processes.stop_all_one_old,
        ]
        * 2,
    ),
    **{f"failpoints-{part + 1}": Scenario(5, at_failpoints(part, 5)) for part in range(5)},
    "sealing": Scenario(5, sealing.AT_EACH_MOMENT + sealing.IN_GROUPS, beginning=sealing.begin),
    "sealed-disks": Scenario(
        5, [*DISKS, *OUTAGES, disks.flipped_bits], inquiries=True, beginning=sealing.begin
    ),
    "sealed-updates": Scenario(
        5,
        [processes.kill, processes.storm, partitions.partition, disks.old_disk],
        load=False,
        updates=True,
        beginning=sealing.begin,
        ending=Trial.conclude_updates,
    ),
    "sealed-purges": Scenario(5, [purges.away_and_old, processes.storm], beginning=sealing.begin),
    "sealed-restore": Scenario(5, [processes.storm], beginning=sealing.begin, ending=backups.back_up_and_restore(3)),
    "archive": Scenario(5, [], beginning=sealing.begin, ending=backups.back_up_and_restore(3, backups.archive)),
    "sealed-salvage": Scenario(
        5, [processes.storm], beginning=sealing.begin, ending=backups.back_up_and_restore(3, catalogs.salvage_without_catalog)
    ),
    "sealed-lost-history": Scenario(5, [processes.kill], beginning=sealing.begin, ending=catalogs.lose_history_and_take_it_back),
    "inquiries": Scenario(
        5,
        [
            processes.pause,
            processes.storm,
            processes.stop_all,
            partitions.partition,
            partitions.no_majority,
            disks.empty_disk,
            disks.old_disk,
            disks.flipped_bits,
        ],
        inquiries=True,
    ),
    "look-ups": Scenario(5, [processes.pause, partitions.flapping, disks.old_disk], look_ups=True),
    "heavy-queries": Scenario(
        5,
        [failpoints.fault_at(name, action) for name in stages.FAILPOINTS for action in ("crash", "stop")]
        + [processes.pause, processes.storm, partitions.partition, stages.kill_tasks],
        beginning=stages.begin,
        ending=stages.conclude,
    ),
    "updates": Scenario(
        5,
        [processes.kill, processes.storm, partitions.partition, disks.old_disk],
        load=False,
        updates=True,
        ending=Trial.conclude_updates,
    ),
    "counters": Scenario(
        5,
        [processes.kill, processes.pause, processes.storm, partitions.partition, disks.old_disk],
        load=False,
        beginning=Trial.begin_counting,
        ending=Trial.conclude_counting,
    ),
    "graph-store": Scenario(
        5,
        [processes.kill, processes.storm, partitions.partition, purges.away_and_old],
        load=False,
        graph_store=True,
        ending=Trial.conclude_graph_store,
    ),
    "upper-layer": Scenario(
        5,
        [processes.kill, processes.pause, processes.storm, processes.stop_all, partitions.partition, disks.old_disk],
        beginning=upper.begin_with_questions,
        ending=upper.conclude,
    ),
    "upper-updates": Scenario(
        5,
        [processes.kill, processes.storm, partitions.partition, disks.empty_disk],
        load=False,
        updates=True,
        beginning=upper.begin,
        ending=Trial.conclude_updates,
    ),
    "upper-crashes": Scenario(3, [upper.crashes_in_the_upper_layer], load=False, beginning=upper.begin),
    "upper-purge": Scenario(4, [upper.purge_of_computed_terms], load=False, beginning=upper.begin),
    "drafts": Scenario(4, [drafts.crashes, drafts.lost_disks, drafts.pauses], load=False),
    "rival-drafts": Scenario(
        4, [rivals.crashes, rivals.pauses, rivals.purges], load=False, beginning=rivals.begin, ending=Trial.ranked
    ),
    "datasets": Scenario(
        5,
        [datasets.read_during(it) for it in (processes.kill, processes.storm, partitions.partition, disks.empty_disk)],
        load=False,
        updates=True,
        beginning=datasets.begin,
        ending=Trial.conclude_updates,
    ),
    "nights": of_nights(5, [processes.kill, processes.pause, processes.storm, partitions.partition]),
    "nights-and-disks": of_nights(4, [disks.empty_disk, disks.old_disk, disks.flipped_bits, processes.stop_all]),
    "nights-at-failpoints": of_nights(4, [nights.crash_at(name) for name in nights.FAILPOINTS]),
    "nights-in-turn": Scenario(3, [nights.each_in_turn], load=False, beginning=nights.prepare, ending=Trial.ranked),
    "negations": Scenario(3, [upper.negations], load=False, beginning=upper.begin),
    "wide-rounds": Scenario(3, [arranged.wide_rounds], load=False),
    "only-loaded": Scenario(3, [arranged.attempt_that_has_only_loaded], load=False),
    "unfinished-attempt": Scenario(3, [arranged.unfinished_attempt], load=False),
    "batch-in-the-midst": Scenario(3, [arranged.batch_in_the_midst], load=False),
    "opposite-batches": Scenario(3, [arranged.opposite_batches], load=False),
    "last-reasons": Scenario(3, [arranged.last_reasons], load=False),
    "crash-amid-suspects": Scenario(3, [arranged.crash_amid_suspects], load=False),
    "copies-when-acknowledged": Scenario(3, [arranged.copies_when_acknowledged], load=False),
    "disk-from-before-a-purge": Scenario(3, [arranged.disk_from_before_a_purge], load=False),
    "both-holders-away": Scenario(5, [arranged.both_holders_away], load=False),
    "both-holders-gone": Scenario(5, [arranged.both_holders_given_up], load=False),
    "shares": Scenario(5, [shares.paced_links, shares.crowd_of_exports], load=False),
    "shedding": Scenario(3, [overload.only_the_greedy_are_shed], load=False),
    "guard": Scenario(5, [shares.guard_between_attempts], load=False),
    "restore-smaller": Scenario(5, [processes.storm], ending=backups.back_up_and_restore(3)),
    "restore-larger": Scenario(4, [processes.storm], ending=backups.back_up_and_restore(6)),
    "catalog-rot": Scenario(3, [catalogs.rot_in_every_catalog] * 2),
    "salvage": Scenario(5, [processes.storm], ending=backups.back_up_and_restore(3, catalogs.salvage_without_catalog)),
    "salvage-damaged": Scenario(3, [], ending=backups.back_up_and_restore(3, catalogs.salvage_from_damaged_records)),
    "two-old-disks": Scenario(5, [catalogs.two_old_disks(late_by=5)] * 2),
    # The last voter stays away for long, and the sixth node has seen what it knows.
    "two-old-disks-of-six": Scenario(6, [catalogs.two_old_disks(late_by=25)]),
    "lost-history": Scenario(5, [], ending=catalogs.lose_history_and_take_it_back),
    "damaged-witness": Scenario(5, [], ending=catalogs.lose_history_with_a_damaged_witness),
    "failed-run": Scenario(3, [failpoints.until_the_run_fails], load=False),
    "lost-chunk": Scenario(5, [disks.chunk_lost_and_found] * 2, load=False),
    "expiry": Scenario(3, [operations.token_expires], load=False),
    "round-30": Scenario(
        5,
        [moments.crash_in_round_30(rebuild, returns) for rebuild in (False, True) for returns in (False, True)],
        load=False,
    ),
    "coordinator-in-round-30": Scenario(
        5, [moments.crash_in_round_30(rebuild=False, returns=False, coordinator=True)], load=False
    ),
    "durable": Scenario(
        5, [moments.lose_disk_after_publication, moments.lose_disks_after_acknowledgement] * 2, load=False
    ),
    "durable-three": Scenario(
        3,
        [moments.lose_disk_after_publication, moments.lose_disks_after_acknowledgement, moments.one_of_three_down],
        load=False,
    ),
}

SCENARIOS = SUITE | {
    "purge-apart": Scenario(5, [nights.erasure_with_two_apart], load=False, beginning=nights.prepare, ending=Trial.ranked),
    "everything": Scenario(
        7,
        PROCESSES
        + OUTAGES
        + PARTITIONS
        + SLOWNESS
        + DISKS
        + CORRUPTION
        + MEMBERSHIP
        + CONFUSION
        + [processes.clock_jump],
    ),
}
SCENARIOS |= {
    f"heavy-{part}": Scenario(10, SCENARIOS["everything"].faults[part::3], inquiries=True, triples=80_000)
    for part in range(3)
}
SCENARIOS["nights-and-everything"] = of_nights(6, PROCESSES + OUTAGES + PARTITIONS + DISKS + CORRUPTION + CONFUSION)
SCENARIOS |= {
    "consortium-processes": of_consortium(5, [*PROCESSES, *OUTAGES, consortium.kill_commands]),
    "consortium-network": of_consortium(5, [*PARTITIONS, *CONFUSION, partitions.loss, consortium.kill_commands]),
    "consortium-disks": of_consortium(
        5, [consortium.beyond_one_machine(it) if it in TWO_COPIES else it for it in DISKS + CORRUPTION]
    ),
    "consortium-failpoints": of_consortium(4, [failpoints.fault_at(name, "crash") for name in consortium.FAILPOINTS]),
    "consortium-disasters": of_consortium(4, [consortium.lose_every_disk, consortium.kill_commands, processes.storm] * 2),
}
# Beyond nine nodes, some hear of the catalog only through others.
SCENARIOS["relays"] = Scenario(13, PROCESSES + PARTITIONS + [partitions.flapping] * 3, look_ups=True)

# Each planted bug, the scenario that should expose it, and the promises of which one must then be found broken.
# The scenario must arrange the moment at which the bug acts, and not leave that to its clients.
PLANTED = {
    "message-in-flight": ("wide-rounds", {"exact"}),
    "shed-every-sender": ("shedding", {"fair"}),
    "stale-read": ("left-behind", {"rising"}),
    "superseded-publication": ("only-loaded", {"exact"}),
    "early-acknowledgement": ("copies-when-acknowledged", {"saved"}),
    "resume-without-delta": ("unfinished-attempt", {"exact"}),
    "stand-in-counts-as-whole": ("stand-ins", {"durable"}),
    "unerased-old-disk": ("disk-from-before-a-purge", {"erased"}),
    "omitted-batch": ("batch-in-the-midst", {"exact"}),
    "deleted-fact-survives": ("last-reasons", {"exact"}),
    "clique-stays-whole": ("last-reasons", {"exact"}),
    "resume-without-suspects": ("crash-amid-suspects", {"exact"}),
    "keep-negated-facts": ("negations", {"exact"}),
    "swapped-batches": ("opposite-batches", {"exact"}),
    "stale-where": ("counters", {"exact"}),
    "unforeseen-inference": ("counters", {"exact"}),
    "release-ends-edits": ("nights-in-turn", {"exact"}),
    "release-skips-filter": ("nights-in-turn", {"erased"}),
    "fold-loses-chunk": ("nights-in-turn", {"exact"}),
}
