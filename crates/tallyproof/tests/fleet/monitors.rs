use std::thread;

use serde_json::json;
use tallyproof::client::Client;

use crate::rig::Rig;

const ANALYST: &[&str] = &["--role", "analyst"];

fn set(client: &Client, name: &str) -> u16 {
    let body = json!({ "where": "false", "every_s": 86_400 });
    client.put(&format!("/v1/monitors/{name}"), &body).unwrap().status
}

#[test]
fn only_its_owner_or_an_admin_changes_a_monitor() {
    let rig = Rig::start(3, 0, 0);
    let [ann, bob] = ["ann", "bob"].map(|name| rig.client_for(name, ANALYST));
    let delete = |client: &Client| client.delete("/v1/monitors/m").unwrap().status;
    let owner = || rig.get("/v1/monitors/m")["owner"].take();

    assert_eq!(
        [set(&ann, "m"), set(&ann, "m"), set(&bob, "m"), delete(&bob)],
        [200, 200, 403, 403]
    );
    assert_eq!(owner(), "ann");
    let gift = ann.put("/v1/monitors/m", &json!({ "where": "false", "owner": "bob" }));
    assert_eq!(gift.unwrap().status, 403);

    // Taking a name first gives an analyst no hold on the monitor that an admin sets under it.
    assert_eq!([set(&rig.client, "m"), set(&ann, "m"), delete(&ann)], [200, 403, 403]);
    assert_eq!(owner(), "admin");

    assert!(rig.refusal(&["monitor", "set", "m", "false", "--owner", "bbo"]).contains("`owner`"));
    rig.run(&["monitor", "set", "m", "false", "--owner", "bob"]);
    assert!(rig.run(&["monitor", "show", "m"]).contains("It belongs to bob."));
    assert_eq!([delete(&ann), delete(&bob)], [403, 204]);
}

#[test]
fn analysts_cannot_use_up_the_monitors_even_by_racing() {
    let rig = Rig::start(3, 0, 0);
    let ann = rig.client_for("ann", ANALYST);
    assert!((0..19).all(|n| set(&ann, &format!("ann-{n}")) == 200));
    let mut raced = thread::scope(|scope| {
        let ann = &ann;
        let racers =
            [0; 8].map(|_| scope.spawn(move || set(ann, &rand::random::<u64>().to_string())));
        racers.map(|racer| racer.join().unwrap())
    });
    raced.sort();
    assert_eq!(raced, [200, 409, 409, 409, 409, 409, 409, 409]);
    assert_eq!(set(&ann, "ann-0"), 200, "replacing a monitor takes no new place");

    let fill = |name: &str, client: &Client| {
        (0..).take_while(|n| set(client, &format!("{name}-{n}")) == 200).count()
    };
    let others = ["b", "c", "d", "e", "f", "g", "h", "i"];
    let made = others.map(|name| fill(name, &rig.client_for(name, ANALYST)));
    assert_eq!(made, [20, 20, 20, 20, 20, 20, 10, 0]);
    assert_eq!(fill("admin", &rig.client), 50);
}
