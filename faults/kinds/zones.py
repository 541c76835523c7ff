"""A whole zone fails. Nothing may be lost, and no operator steps in."""

from ..cluster import Node
from ..trial import Trial


def spread_zone(t: Trial) -> list[Node]:
    """Waits until the votes and the files on the disks are spread, and returns the nodes of one zone."""

    def are_files_spread(_: None) -> bool:
        zones: dict[str, set[str]] = {}
        for node in t.nodes:
            for path in node.files():
                zones.setdefault(path.name, set()).add(node.zone())
        return all(len(zones[name]) > 1 for name in earlier & zones.keys())

    t.ranked()
    earlier = {path.name for node in t.nodes for path in node.files()}
    t.progress.demand("each file is in several zones", [None], are_files_spread, pause=0.5)
    t.progress.status(
        "each zone votes", t.others(), lambda status: len({it["zone"] for it in status["nodes"] if it["voter"]}) == 3
    )
    zone = t.victim().zone()
    return [node for node in t.nodes if node.zone() == zone]


def zone_destroyed(t: Trial) -> None:
    """While the zone is away, one of the voters that are left restarts too."""
    victims = spread_zone(t)
    t.strike("zone destroyed", *victims)
    for victim in victims:
        victim.kill()
    for victim in victims:
        victim.wipe()
    with t.timing("do the whole job without a zone"):
        t.carry_on(*victims)
    others = t.others(*victims)
    status = t.progress.status(
        "the zone's votes pass on",
        others,
        lambda status: sum(it["voter"] and it["address"] in others for it in status["nodes"]) >= 4,
    )
    voters = {it["address"] for it in status["nodes"] if it["voter"]}
    voter = t.side_rng().choice([node for node in t.nodes if node.address in voters and node not in victims])
    t.strike("kill", voter)
    voter.kill()
    voter.start()
    t.carry_on(*victims)
    for victim in victims:
        victim.start()
    t.carry_on()


def zone_paused(t: Trial) -> None:
    victims = spread_zone(t)
    t.strike("zone paused", *victims)
    with t.paused(*victims):
        t.carry_on(*victims)
    t.carry_on()


LOSSES = [zone_destroyed, zone_destroyed, zone_destroyed, zone_paused]
