//! Withdrawals on the condition `unless-undone`.

use crate::Site;

#[test]
fn an_edit_is_withdrawn_only_while_nobody_has_built_on_it() {
    let site = Site::start(1);
    let status = |method, path: &str| site.ask(method, path, "", "").status;
    // (donor, whether the withdrawal is in a draft, the later edit, status, the groups afterwards)
    let cases = [
        ("ann", true, "DELETE DATA { :ann :group :b }; INSERT DATA { :ann :group :ab }", 412, "ab"),
        ("bo", false, "DELETE DATA { :bo :group :b }; INSERT DATA { :bo :group :ab }", 412, "ab"),
        ("cy", true, "DELETE DATA { :cy :group :b }", 412, ""),
        ("di", true, "DELETE DATA { :di :age 4 }; INSERT DATA { :di :age 5 }", 200, "a"),
        ("ed", false, "DELETE DATA { :ed :age 4 }; INSERT DATA { :ed :age 5 }", 202, "a"),
    ];
    for (donor, in_draft, later, expected, groups) in cases {
        site.update("", &format!("INSERT DATA {{ :{donor} :group :a; :age 4 }}"));
        let edit = format!("DELETE DATA {{ :{donor} :group :a }}; INSERT DATA {{ :{donor} :group :b }}");
        site.update(&format!("--id {donor}"), &edit);
        if in_draft {
            assert_eq!(status("DELETE", &format!("/batches/{donor}?draft={donor}&unless-undone=true")), 400);
            site.ok(&format!("withdraw --draft {donor}"), donor);
        }
        site.update("", later);
        let (method, path) = match in_draft {
            true => ("POST", format!("/drafts/{donor}/publish?unless-undone=true")),
            false => ("DELETE", format!("/batches/{donor}?unless-undone=true")),
        };
        assert_eq!(status(method, &path), expected, "{donor}");
        site.ok("run", "");
        assert_eq!(site.select("", &format!(":{donor} :group ?x")), groups, "{donor}");
    }
    // Whoever sets no condition may mean it.
    site.ok("draft publish ann", "");
    assert_eq!(site.select("", ":ann :group ?x"), "a ab");
}
