"""A backup amid uploads, runs and kills; then the loss of the whole cluster, and a restore into one of another size."""

from concurrent.futures import ThreadPoolExecutor

from .. import reference
from ..check import Record
from .processes import storm


def back_up_and_restore(size, make_backup=None):
    """`make_backup` takes the place of `back_up`."""

    def ending(t):
        folder = t.cluster.scratch / "backup"
        began = (make_backup or back_up)(t, folder)
        t.conclude()
        t.read_records()
        old = Record(list(t.history.events))
        last_seen = old.known - 1
        fingerprint = verified(t, t.progress, last_seen)

        t.strike("loss of the cluster", *t.nodes)
        t.cluster.replace(size)
        new = t.aside("restored")
        restore(t, new, folder, last_seen)
        held = records_go_on(t, new, old, last_seen)
        nothing_earlier_is_lost(t, old, began, held)
        is_exact(t, new, old, last_seen + 1, held)
        same = verified(t, new, repeat_everything(t, new, old)) == fingerprint
        t.require("restored", "with uploads and withdrawals repeated, the fingerprint is the old one", same)

    return ending


def succeed(t, *arguments):
    """Runs the command again if it is interrupted, and returns when the try that succeeded began."""

    def attempt(node):
        began = t.history.now()
        return t.cluster.command(node, *arguments) and began

    return t.progress.demand(f"`{arguments[0]}` succeeds", t.others(), attempt)


def back_up(t, folder):
    """One backup that dies, and then one upon another for as long as nodes do. Returns when the last began."""
    t.strike("crash of a backup")
    done = t.cluster.command(t.others()[0], "backup", folder, failpoints="backup-before-manifest=crash")
    t.require("restored", "a backup that died does not exist", not done and not list(folder.glob("manifests/*")))
    spoil_and_mend(t, folder)
    with ThreadPoolExecutor() as pool:
        kills = pool.submit(storm, t)
        began = succeed(t, "backup", folder)
        while not kills.done():
            began = succeed(t, "backup", folder)
        kills.result()
    # So that there are versions and batches of which the backup knows nothing.
    t.carry_on()
    t.carry_on()
    return began


def archive(t, folder):
    """The nodes write the backups themselves while they die. Returns a time that the archive has passed, and stops it."""
    succeed(t, "admin", "archive", folder)
    for _ in range(3):
        storm(t)
    began = t.history.now()
    t.carry_on()
    version = t.progress.latest(t.others())
    t.progress.status("the archive catches up", t.others(), lambda status: status["archive"]["version"] >= version)
    succeed(t, "admin", "archive", "--off")
    t.carry_on()
    t.carry_on()
    return began


def spoil_and_mend(t, folder):
    """The restore shows whether the chunks were made good."""
    missing, corrupt = t.side_rng().sample(sorted(path for path in folder.rglob("*") if path.is_file()), 2)
    t.strike("damage to a backup")
    missing.unlink()
    corrupt.write_bytes(corrupt.read_bytes()[::-1])
    succeed(t, "backup", folder, "--verify")


def restore(t, new, folder, last_seen):
    succeed(t, "init", f"--nodes={len(t.nodes)}")
    command = ["restore", folder, f"--last-seen={last_seen}"]
    t.strike("crash of a restore")
    done = t.cluster.command(t.others()[0], *command, failpoints="restore-after-batch=crash@3")
    t.strike("whole cluster", *t.nodes)
    for node in t.nodes:
        node.kill()
    for node in t.nodes:
        node.start()
    for node in t.others():
        new.demand("the node is ready", [node], new.client.ready)
        new.client.start_run(node)
        told = new.client.query(node, "size")
        t.require("restored", "half a restore answers no query", not done and told["status"] == 503, told=told)
    succeed(t, *command)


def records_go_on(t, new, old, last_seen):
    """Returns the batches that the first new version holds, going by the records as a client would."""
    t.require("rising", "the first new version is the next number", new.latest(t.others()) == last_seen + 1)
    held, withdrawn, forgotten = set(), set(), False
    for n in range(last_seen + 2):
        told = new.answer("a record is told", t.others(), lambda node: new.client.version(node, n), (200, 410))
        if told["status"] == 410:
            forgotten = True
            continue
        kept = n > last_seen or not forgotten and told["body"] == old.versions[n]
        t.require("on record", "a backup's versions keep their records", kept, told=told)
        held, withdrawn = held | set(told["body"]["batches"]), withdrawn | set(told["body"]["withdrawn"])
    t.require("on record", "the versions after the backup answer 410", forgotten)
    return held - withdrawn


def nothing_earlier_is_lost(t, old, began, held):
    saved = {put["batch"] for put in old.of("put", 200, 201) if put["end"] < began}
    lost = sorted(batch for batch in saved - held if not old.deletes[batch])
    t.require("saved", "a backup holds all that was acknowledged before it began", not lost, lost=lost)
    back = sorted({delete["batch"] for delete in old.of("withdraw", 202) if delete["end"] < began} & held)
    t.require("withdrawn", "a backup holds the withdrawals", not back, back=back)


def is_exact(t, new, old, version, held):
    contents = [min(old.possible_contents(batch)) for batch in sorted(held)]
    due = reference.expected(t.cluster.binary, t.history.folder, contents, old.versions[0]["rules"], {"expanded"})
    told = new.answer("it is exported", t.others(), lambda node: new.client.export(node, version, "expanded"))
    t.require("exact", "the restored version is the reference's closure", told["digest"] == due["expanded"], told=told)


def repeat_everything(t, new, old):
    """Repeating too many uploads and withdrawals does no harm. Returns the version that has them all."""
    for batch, put in {put["batch"]: put for put in old.of("put", 200, 201)}.items():
        text, repeat = t.history.sent(put["content"], put["lines"])
        new.save(t.others(), batch, text, repeat)
    for batch in sorted({batch for batch in old.deletes if old.deletes[batch]} - old.held[-1]):
        new.answer("a batch is withdrawn", t.others(), lambda node: new.client.withdraw(node, batch), (202,))
    return new.finish(t.others(), new.start_run(t.others(), rebuild=False))["version"]


def verified(t, progress, version):
    told = progress.answer("a version is verified", t.others(), lambda node: progress.client.verify(node, version))
    t.require("exact", "`verify` finds no problem", not told["body"]["problems"], told=told)
    return told["body"]["fingerprint"]
