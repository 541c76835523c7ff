//! The sums of a head that nodes keep from night to night, and the help that they give each other in picking.

use std::fs::File;
use std::os::unix::fs::FileExt;

use tessera_testkit::cluster::wait_until;

use crate::Site;

impl Site {
    /// Sends a night, checks it, and gives how much the log has gained of a `figure`.
    fn night_adds(&self, night: usize, figure: &str) -> u64 {
        let so_far = || {
            let logs = String::from_iter((0..3).map(|node| self.log(node)));
            let values = logs.split_whitespace().filter_map(|it| it.strip_prefix(figure)?.strip_prefix('='));
            values.map(|it| it.parse::<u64>().unwrap()).sum::<u64>()
        };
        let before = so_far();
        self.send_dump(night, "");
        self.assert_holds(night);
        assert_eq!(self.stored(), [24, 24], "night {night}");
        so_far() - before
    }

    /// The files without names that a node has open in its data folder, beside those of its store.
    fn scratch_files(&self, node: usize) -> Vec<File> {
        let is_scratch = |path: &std::path::PathBuf| {
            path.read_link().is_ok_and(|it| it.parent() == Some(&self.data(node)) && !it.exists())
        };
        let open = std::fs::read_dir(format!("/proc/{}/fd", self.pid(node))).unwrap();
        let paths = open.filter_map(|it| Some(it.ok()?.path())).filter(is_scratch);
        paths.filter_map(|it| File::options().write(true).open(it).ok()).collect()
    }
}

#[test]
fn kept_sums_spare_reading_the_head_and_their_damage_or_loss_costs_only_time() {
    let mut site = Site::start(3);
    site.send_dump(0, "");
    site.night_adds(1, "kept_rows");
    assert!(site.night_adds(2, "kept_rows") >= 1500);
    site.ok("withdraw", site.json("GET", "/sources")[0]["head"]["batch"].as_str().unwrap());
    assert!(site.night_adds(2, "kept_rows") >= 1500);

    for file in (0..3).flat_map(|node| site.scratch_files(node)) {
        file.write_all_at(b"damage", 0).unwrap();
    }
    assert_eq!(site.night_adds(3, "kept_rows"), 0);
    assert!(site.night_adds(4, "kept_rows") >= 1500);
    site.restart(0, "");
    site.night_adds(5, "kept_rows");
    assert!(site.night_adds(6, "kept_rows") >= 1500);
}

#[test]
fn the_first_night_has_the_sums_of_the_first_load() {
    let site = Site::start(1);
    let release =
        |value: u8| site.file("one.ttl", &format!(":a :has [ :is 1 ], [ :is {value} ] . :b :is {value} ."));
    for value in [2, 3] {
        site.ok(&format!("{} --release {value} --part 0/1", crate::repeats::REPLACE), &release(value));
    }
    site.ok("run", "");
    assert_eq!((site.stored(), site.select("", "?x :is 3 FILTER isIRI(?x)")), ([3, 3], "b".into()));
    assert!(site.log(0).contains("kept_rows=5"));
}

#[test]
fn a_purge_leaves_no_sums() {
    let site = Site::start(3);
    site.send_dump(0, "");
    site.night_adds(1, "kept_rows");
    site.night_adds(2, "kept_rows");
    assert!((0..3).any(|node| !site.scratch_files(node).is_empty()));
    site.ok("admin purge", "");
    wait_until("no node has sums", || (0..3).all(|node| site.scratch_files(node).is_empty()));
    assert_eq!(site.night_adds(3, "kept_rows"), 0);
}

#[test]
fn idle_nodes_pick_for_a_slow_one_which_does_without_those_that_stall() {
    let mut site = Site::start(3);
    site.send_dump(0, "");
    let mut nights = 1..25;
    let slow_down = |site: &mut Site, helping_ms: u32| {
        let points = format!("release-before-picking=sleep:1000,release-while-helping=sleep:{helping_ms}");
        (0..3).for_each(|node| site.restart(node, &points));
    };
    slow_down(&mut site, 0);
    assert!(nights.any(|night| site.night_adds(night, "helped") > 0));
    slow_down(&mut site, 600_000);
    assert!(nights.any(|night| {
        assert_eq!(site.night_adds(night, "helped"), 0);
        (0..3).any(|node| site.log(node).contains("release-while-helping: Sleep(600s)"))
    }));
}

#[test]
fn all_files_of_a_release_get_one_key_although_the_lasting_one_changes_meanwhile() {
    let site = Site::start(3);
    site.send_dump(0, "");
    site.send_dump(1, "--id whole --again");
    // Node 0 now has a key for the release, and no file.
    assert_eq!(site.stage(0, ("night", "a"), "no triple\n"), 400);
    site.ok("withdraw whole", "");
    for (node, file, numbers) in [(2, "b", 0..750), (0, "a", 750..1500)] {
        let rows = String::from_iter(numbers.map(|it| format!("<x:{it}> <x:is> <x:here> .\n")));
        assert_eq!(site.stage(node, ("night", file), &rows), 202);
    }
    assert_eq!(site.save_list(1, "night", "a\nb\n"), 201);
}
