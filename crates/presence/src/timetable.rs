//! A store's opening hours as an admin writes them, such as `Mon-Fri 08:00-21:00 Sat 9:00-17:30`.

use std::ops::Range;

use jiff::{SignedDuration, Timestamp, tz::TimeZone};

const DAYS: [&str; 7] =
    ["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"];
const DAY_MIN: u32 = 24 * 60;
const WEEK_MIN: u32 = 7 * DAY_MIN;

#[derive(Clone, Debug)]
pub struct Timetable {
    /// In local minutes from the start of Monday. Sunday night's may run past the end of the week.
    open: Vec<Range<u32>>,
    zone: TimeZone,
}

impl Timetable {
    /// Times apply to the days before them, or to every day. One that ends before it starts runs past
    /// midnight. `zone` is a name such as `Europe/London`.
    pub fn parse(hours: &str, zone: &str) -> Result<Self, String> {
        let zone = TimeZone::get(zone)
            .map_err(|_| format!("{zone:?} is not a time zone, such as Europe/London"))?;
        let mistake = |word: &str| {
            format!(
                "cannot read {word:?} in the hours: write them as Mon-Fri 08:00-21:00 Sat 09:00-17:00"
            )
        };
        let (mut open, mut days, mut have_times) = (Vec::new(), Vec::from_iter(0..7), true);
        let text =
            hours.to_lowercase().replace('–', "-").replace(" - ", "-").replace([',', ';'], " ");
        for word in text.split_whitespace() {
            let (first, last) = word.split_once('-').unwrap_or((word, word));
            if let Some((first, last)) = day(first).zip(day(last)) {
                if std::mem::take(&mut have_times) {
                    days.clear();
                }
                days.extend((0..=(last + 7 - first) % 7).map(|later| (first + later) % 7));
                continue;
            }
            have_times = true;
            if ["off", "closed"].contains(&word) {
                open.retain(|it: &Range<u32>| !days.contains(&(it.start / DAY_MIN)));
                continue;
            }
            let times = minute(first).zip(minute(last)).filter(|it| it.0 < DAY_MIN && it.0 != it.1);
            let (from, to) = times.ok_or_else(|| mistake(word))?;
            let to = if to < from { to + DAY_MIN } else { to };
            open.extend(days.iter().map(|day| day * DAY_MIN + from..day * DAY_MIN + to));
        }
        have_times.then_some(Self { open, zone }).ok_or_else(|| mistake(hours))
    }

    pub fn is_open_at(&self, unix_s: u32) -> bool {
        let Ok(at) = Timestamp::from_second(unix_s.into()) else { return false };
        let local = self.zone.to_datetime(at);
        let [day, hour, minute] =
            [local.weekday().to_monday_zero_offset(), local.hour(), local.minute()]
                .map(|it| it as u32);
        let minute = day * DAY_MIN + hour * 60 + minute;
        self.open.iter().any(|it| it.contains(&minute) || it.contains(&(minute + WEEK_MIN)))
    }
}

/// When any time zone last set its clocks back, in Unix seconds. With no database of zones, it may be now.
pub fn clocks_set_back_at(now_s: u32) -> u32 {
    let (zones, second) = (jiff::tz::db(), SignedDuration::from_secs(1));
    let now = Timestamp::UNIX_EPOCH + SignedDuration::from_secs(now_s.into());
    let latest = |zone: TimeZone| {
        let mut changes = zone.preceding(now + second);
        let back = changes.find(|it| it.offset() < zone.to_offset(it.timestamp() - second))?;
        u32::try_from(back.timestamp().as_second()).ok()
    };
    zones.available().filter_map(|it| latest(zones.get(it.as_str()).ok()?)).max().unwrap_or(now_s)
}

fn day(word: &str) -> Option<u32> {
    (0..).zip(DAYS).find(|(_, name)| word.len() >= 2 && name.starts_with(word)).map(|it| it.0)
}

fn minute(word: &str) -> Option<u32> {
    let (hour, minute) = word.split_once(':')?;
    let (hour, minute): (u8, u8) = (hour.parse().ok()?, minute.parse().ok()?);
    Some(u32::from(hour) * 60 + u32::from(minute)).filter(|&it| minute < 60 && it <= DAY_MIN)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_open(hours: &str, zone: &str, at: &str) -> bool {
        let at_s = at.parse::<Timestamp>().unwrap().as_second() as u32;
        Timetable::parse(hours, zone).unwrap().is_open_at(at_s)
    }

    #[test]
    fn hours_follow_the_stores_own_clock_and_week() {
        let leeds = |at| {
            is_open("Mo-Fr 8:00 - 12:00, 13:00–21:00; Sat,Sunday 10:00-16:00", "Europe/London", at)
        };
        // Friday before the clocks go forward, and the Sunday and Monday after.
        assert!(!leeds("2027-03-26T07:30Z") && leeds("2027-03-26T08:00Z"));
        assert!(!leeds("2027-03-26T12:30Z") && leeds("2027-03-26T20:59Z"));
        assert!(!leeds("2027-03-28T08:30Z") && leeds("2027-03-28T09:00Z"));
        assert!(leeds("2027-03-29T07:30Z") && !leeds("2027-03-29T20:30Z"));

        let bar = |at| is_open("Fri-Mon 18:00-02:00 Sat off", "Pacific/Auckland", at);
        assert!(bar("2027-06-07T01:30+12") && bar("2027-06-08T01:30+12"));
        assert!(!bar("2027-06-05T19:00+12") && !bar("2027-06-08T19:00+12"));
        assert!(is_open("00:00-24:00", "UTC", "2027-06-06T23:59Z"));
    }

    #[test]
    fn only_clocks_that_go_back_count() {
        let at_s = |at: &str| at.parse::<Timestamp>().unwrap().as_second() as u32;
        let days_ago = |at| (at_s(at) - clocks_set_back_at(at_s(at))) / (24 * 3600);
        // Just after Europe's changes.
        assert_eq!(days_ago("2021-10-31T12:00Z"), 0);
        assert!(days_ago("2019-03-31T12:00Z") > 0);
    }

    #[test]
    fn what_cannot_be_read_is_refused() {
        for hours in
            ["Mon", "Mon 9-5", "Mon 09:00", "Mon 09:00-25:00", "M 09:00-17:00", "9:60-11:00"]
        {
            assert!(Timetable::parse(hours, "UTC").unwrap_err().contains("cannot read"), "{hours}");
        }
        assert!(Timetable::parse("09:00-17:00", "Leeds").unwrap_err().contains("time zone"));
    }
}
