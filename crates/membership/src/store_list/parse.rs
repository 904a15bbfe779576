//! Reads a list of stores from CSV, or says what is wrong with it.

use std::collections::BTreeMap;
use std::net::IpAddr;

use ipnet::IpNet;
use tallyproof_question::nearest;
use tallyproof_serving::names::check_name;

use super::list::{ListedHours, ListedStore, StoreList};
use super::sheet::{self, Row};

const COLUMNS: [&str; 6] = ["store", "subnets", "region", "hosts", "hours", "time_zone"];
/// Of the columns and rows that are left out.
const MAX_NAMED: usize = 10;
/// What spreadsheets call a row of sums, in lower case.
const TOTALS: [&str; 10] = [
    "total", "totals", "subtotal", "sum", "totale", "totaal", "totalt", "summe", "gesamt", "somme",
];

pub fn parse(csv: &str) -> Result<StoreList, String> {
    let columns = |heading: &Row| {
        COLUMNS.map(|name| heading.cells.iter().position(|it| it.eq_ignore_ascii_case(name)))
    };
    let rows = sheet::rows(csv, |row| !columns(row)[..2].contains(&None))?;
    let (heading, rows) = rows.split_first().ok_or_else(|| bad_heading(None))?;
    let columns = columns(heading);
    let name_of = |at| heading.cells.get(at).unwrap_or_default();
    let others = (0..heading.cells.len()).filter(|at| !columns.contains(&Some(*at)));
    let others = Vec::from_iter(others.map(name_of).filter(|it| !it.is_empty()));
    let misspelt = others.iter().copied().find(|it| nearest(it, COLUMNS).is_some());
    if columns[..2].contains(&None) || misspelt.is_some() {
        return Err(bad_heading(misspelt.or(others.first().copied())));
    }
    let mut left_out = Vec::from_iter(others.iter().map(|it| format!("the column {it:.40}")));
    let width = columns.iter().flatten().max().map_or(0, |last| last + 1);
    let mut stores = BTreeMap::new();
    for Row { line, cells } in rows {
        let [name, subnets, region, hosts, hours, time_zone] =
            columns.map(|at| at.and_then(|at| cells.get(at)).unwrap_or_default());
        if subnets.is_empty() && !hosts.is_empty() && is_total(name, region) {
            left_out.push(format!("the total on line {line}"));
            continue;
        }
        let is_stray = |(at, cell): (usize, &str)| name_of(at).is_empty() && !cell.is_empty();
        if cells.len() < width || cells.iter().enumerate().any(is_stray) {
            return Err(format!(
                "line {line}: the first line has {} columns, and this has {}: give each \
                 value a named column, and spaces between subnets",
                heading.cells.len(),
                cells.len()
            ));
        }
        let store = store(name, subnets, region, hosts)
            .and_then(|store| Ok(ListedStore { hours: listed_hours(hours, time_zone)?, ..store }))
            .map_err(|it| format!("line {line}: {it}"))?;
        if rows.last().is_some_and(|it| it.line == *line) && may_be_total(name, &store, &stores) {
            return Err(format!(
                "line {line}: {name} looks like a total, and not a store: remove it, or move it up"
            ));
        }
        if stores.insert(name.to_owned(), store).is_some() {
            return Err(format!(
                "line {line}: {name} is listed twice: put its subnets on one line, with spaces between"
            ));
        }
    }
    if stores.is_empty() {
        return Err("the list has no stores".into());
    }
    if left_out.len() > MAX_NAMED {
        let more = left_out.split_off(MAX_NAMED).len();
        left_out.push(format!("{more} more"));
    }
    let list = StoreList { left_out, ..StoreList::new(stores) };
    // Subnets either nest or are apart, so in sorted order any overlap shows between neighbours.
    match list.subnets.array_windows().find(|[(outer, _), (inner, _)]| outer.contains(inner)) {
        Some([(outer, one), (inner, other)]) => {
            Err(format!("{outer} of {one} overlaps {inner} of {other}"))
        }
        None => Ok(list),
    }
}

fn bad_heading(stray: Option<&str>) -> String {
    format!(
        "the first line must name the columns: store and subnets, and if you wish region, hosts, hours and time_zone{}",
        stray.map(|it| format!(". Rename or remove \"{it:.40}\"")).unwrap_or_default()
    )
}

/// Whether a row with hosts and no subnets is labelled as a sum, as in `Total` or `West total:`.
/// The label is in its first column, which may be the region's.
fn is_total(name: &str, region: &str) -> bool {
    let label = if name.is_empty() { region } else { name };
    let is_sum = |word: &str| TOTALS.iter().any(|it| it.eq_ignore_ascii_case(word));
    label.is_empty() || label.split([' ', ':']).any(is_sum)
}

/// Whether the last row may be a sum under a label that [`is_total`] does not know.
fn may_be_total(name: &str, last: &ListedStore, others: &BTreeMap<String, ListedStore>) -> bool {
    let counts = || others.values().filter_map(|it| it.hosts.map(u64::from));
    let is_sum = counts().count() > 1 && last.hosts.map(u64::from) == Some(counts().sum());
    let is_bare = last.subnets.is_empty() && last.region.is_none();
    is_bare && (is_total(name, "") || is_sum && !name.contains(|it: char| it.is_ascii_digit()))
}

fn store(name: &str, subnets: &str, region: &str, hosts: &str) -> Result<ListedStore, String> {
    check_name("a store's name", name).map_err(|it| it.reason)?;
    let [region, hosts] = [region, hosts].map(|cell| Some(cell).filter(|it| !it.is_empty()));
    region.iter().try_for_each(|it| check_name("a region's name", it)).map_err(|it| it.reason)?;
    let count = |it: &str| {
        sheet::whole_number(it)
            .ok_or_else(|| format!("{it:?} is not a number of hosts, such as 1000"))
    };
    Ok(ListedStore {
        region: region.map(Into::into),
        subnets: subnets
            .replace([',', ';'], " ")
            .split_whitespace()
            .map(subnet)
            .collect::<Result<_, _>>()?,
        hosts: hosts.map(count).transpose()?,
        hours: None,
    })
}

/// Commas and semicolons mean no more than spaces, so that the list can be exported without quotes.
fn listed_hours(hours: &str, time_zone: &str) -> Result<Option<ListedHours>, String> {
    let hours = Vec::from_iter(hours.replace([',', ';'], " ").split_whitespace().map(String::from));
    let listed = ListedHours { hours: hours.join(" "), time_zone: time_zone.into() };
    (!hours.is_empty()).then(|| listed.timetable().map(|_| listed)).transpose()
}

fn subnet(text: &str) -> Result<IpNet, String> {
    match text.parse().or_else(|_| text.parse::<IpAddr>().map(IpNet::from)) {
        Err(_) => Err(format!("{text:?} is not a subnet, such as 10.0.17.0/24, or an address")),
        Ok(net) if net != net.trunc() => {
            Err(format!("{net} is not the start of a subnet: did you mean {}?", net.trunc()))
        }
        // The queriers know an IPv6 caller only by its /64.
        Ok(net) if net.prefix_len() > 64 => Err(format!("{net} is too small: give its whole /64")),
        Ok(net) => Ok(net),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spreadsheets_export_is_read() {
        let csv = "\u{feff}Hosts,Store,Subnets\r\n12, a ,\"10.0.0.0/24 10.0.1.1\"\r\n\r\n,b,\r\n";
        let list = parse(csv).unwrap();
        assert_eq!((list.stores["a"].hosts, list.stores["a"].subnets.len()), (Some(12), 2));
        assert_eq!((list.stores["b"].hosts, list.stores["b"].subnets.len()), (None, 0));
    }

    #[test]
    fn hours_need_a_time_zone_and_a_mistake_in_them_is_named() {
        let parsed = |cells| parse(&format!("store,subnets,hours,time_zone\na,,{cells}\nb,,,UTC"));
        let list = parsed("\"Mon-Fri 08:00-21:00; Sat, Sun 10:00-16:00\",Europe/Oslo").unwrap();
        let hours = list.stores.values().map(|it| it.hours.as_ref().map(|it| &*it.hours));
        assert_eq!(Vec::from_iter(hours), [Some("Mon-Fri 08:00-21:00 Sat Sun 10:00-16:00"), None]);
        assert!(parsed("08:00-21:00,").err().unwrap().contains("line 2: \"\" is not a time zone"));
        assert!(parsed("8am-9pm,UTC").err().unwrap().contains("line 2: cannot read \"8am-9pm\""));
    }

    #[test]
    fn empty_rows_and_commas_within_a_cell_are_no_mistake() {
        let list = parse("store,subnets\na,\"10.0.0.0/24, 10.0.1.1\"\n,\n").unwrap();
        assert_eq!((list.stores.len(), list.subnets.len()), (1, 2));
    }

    #[test]
    fn every_layout_of_a_spreadsheet_gives_the_same_list() {
        let plain = parse("store,subnets,hosts\na,10.0.0.0/24 10.0.1.1,7\nb,,5\n").unwrap();
        for csv in [
            "store;subnets;hosts\na;10.0.0.0/24, 10.0.1.1;7\nb;;5",
            "store\tsubnets\thosts\t\t\r\na\t\"10.0.0.0/24\n10.0.1.1\"\t7\t\t\r\nb\t\t5\r\n",
            "sep=;\n;store;;subnets;hosts\n;a;;\"10.0.0.0/24;10.0.1.1\";7\n;b;;;5",
            "Stores, by region;;\n;;\nstore;subnets;hosts\na;10.0.0.0/24 10.0.1.1;7\nb;;5",
            "store,subnets,hosts\na,10.0.0.0/24 10.0.1.1,7\nb,,5\nTOTAL,,12\n,,\n",
            "store,subnets,hosts\na,10.0.0.0/24 10.0.1.1,7\nWest total,,7\nb,,5\nGrand Total:,,12",
            "store,subnets,hosts\na,10.0.0.0/24 10.0.1.1,7\nb,,5\n,,12",
        ] {
            assert!(parse(csv).is_ok_and(|it| it.stores == plain.stores), "{csv}");
        }
    }

    #[test]
    fn a_store_is_not_dropped_for_its_name_and_a_doubtful_last_row_is_named() {
        let list = parse("store,subnets,hosts\ntotal,10.0.0.0/24,3\ntotal-2,,3\ns9,,6").unwrap();
        assert_eq!(list.stores.len(), 3);
        for last in ["Razem,,12", "Total,,"] {
            let error = parse(&format!("store,subnets,hosts\na,,7\nb,,5\n{last}")).err().unwrap();
            assert!(error.starts_with("line 4: ") && error.contains("like a total"), "{error}");
        }
    }

    #[test]
    fn other_columns_and_totals_are_left_out_by_name() {
        let list = parse("store,Manager,subnets,hosts\na,Ann,10.0.0.0/24,7\nTotal,,,7").unwrap();
        assert_eq!((list.stores.len(), list.subnets.len()), (1, 1));
        let said = list.compared_with(&StoreList::default()).to_string();
        assert!(said.ends_with("Left out: the column Manager, the total on line 3"), "{said}");
    }

    #[test]
    fn a_number_of_hosts_is_read_in_any_format_that_has_one_meaning() {
        for cell in ["1900", "1900.0", "1900,00", "1.900E+03", "1,900", "1.900", "1\u{a0}900"] {
            assert_eq!(sheet::whole_number(cell), Some(1900), "{cell}");
        }
        for cell in ["1.000", "12,5", "19 00", "NaN", "inf", "-1", "1e10", ",", "n/a"] {
            assert_eq!(sheet::whole_number(cell), None, "{cell}");
        }
    }

    #[test]
    fn a_malformed_list_is_refused_with_the_place_of_its_mistake() {
        for heading in ["", "a,10.0.0.0/8", "store", "store,subnets,regoin", "store,subnets,store"]
        {
            assert!(parse(heading).err().unwrap().contains("first line"), "{heading}");
        }
        assert!(
            parse("store,manager,subnets,Regions").err().unwrap().contains("remove \"Regions\"")
        );
        for (lines, complaint) in [
            ("", "no stores"),
            ("a,,\nb", "line 3: the first line has 3 columns, and this has 1"),
            ("a,10.0.0.0/24,10.0.1.1,5", "and spaces between subnets"),
            ("a,,\r\nb,,-1\r\n", "line 3: "),
            ("a,,\r\n\r\n,,\n\nb,,-1", "line 6: "),
            ("a b,,", "line 2: a store's name"),
            ("a,,\na,,", "line 3: a is listed twice"),
            ("a,,-1", "line 2: \"-1\" is not a number"),
            ("a,10.0.0.0/33,", "line 2: \"10.0.0.0/33\" is not a subnet"),
            ("a,10.0.17.0/16,", "did you mean 10.0.0.0/16?"),
            ("a,2001:db8::1,", "whole /64"),
            ("a,10.0.0.0/24,\nb,10.0.0.0/24,", "10.0.0.0/24 of a overlaps 10.0.0.0/24 of b"),
            (
                "a,10.9.9.9,\nb,9.0.0.0/8,\nc,10.0.0.0/8,",
                "10.0.0.0/8 of c overlaps 10.9.9.9/32 of a",
            ),
        ] {
            let error = parse(&format!("store,subnets,hosts\n{lines}")).err().unwrap();
            assert!(error.contains(complaint), "{lines}: {error}");
        }
    }
}
