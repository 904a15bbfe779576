//! `**` in an indicator's path.

use std::os::unix::fs::symlink;

use super::Host;
use super::containers::ENGINE;

fn scan(host: &Host, paths: &[&str]) -> String {
    host.scan(&Vec::from_iter(paths.iter().flat_map(|it| ["--path", it])))
}

#[test]
fn two_stars_find_a_name_at_any_depth_or_at_none_and_follow_no_link() {
    let host = Host::new("");
    host.plant("srv/app/node_modules/@s/a/setup_bun.js", "");
    symlink("..", host.path("srv/loop")).unwrap();
    for (paths, is_found) in [
        (&["/**/setup_bun.js"][..], true),
        (&["**/setup_*.js"], true),
        (&["/srv/app/node_modules/@s/a/**/setup_bun.js"], true),
        (&["/**/node_modules/**/setup_bun.js"], true),
        (&["/**/other", "/opt/**/other", "/**/a/*.js"], true),
        (&["/srv/**"], true),
        (&["/opt/**/setup_bun.js", "/**/node_modules/setup_bun.js", "/srv/**/receipt"], false),
    ] {
        let said = scan(&host, paths);
        assert!(said.starts_with(if is_found { "found" } else { "clean" }), "{paths:?}: {said}");
    }
}

#[test]
fn two_stars_keep_to_a_hosts_limits_and_are_never_clean_beyond_its_paths() {
    for (limits, name, state) in [
        ("exclude = ['/srv']", "x.js", "clean"),
        ("name_paths = ['/srv']", "x.js", "found"),
        ("name_paths = ['/opt']", "x.js", "does not allow"),
    ] {
        let host = Host::new(limits);
        host.plant("srv/app/x.js", "");
        let said = scan(&host, &[&format!("/**/{name}")]);
        assert!(said.contains(state), "{limits}: {said}");
    }
}

#[test]
fn two_stars_find_a_name_that_only_a_container_has() {
    let script = format!(
        "{ENGINE}; contain box 'mkdir -p app; mount -t tmpfs x app; mkdir app/a; : >app/a/tp-bun.js'"
    );
    let Some(host) =
        Host::new("cpu_percent = 100\nexclude = ['/usr', '/old']").after(script.leak())
    else {
        return;
    };
    let said = scan(&host, &["/**/tp-bun.js"]);
    assert!(said.starts_with("found") && said.contains("/root/app/a/tp-bun.js"), "{said}");
}
