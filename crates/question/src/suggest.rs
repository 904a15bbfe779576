//! "Did you mean ...?"

/// The known name of which `name` is most likely a typo, if any is close enough.
pub fn nearest<'a>(name: &str, known: impl IntoIterator<Item = &'a str>) -> Option<&'a str> {
    let name = name.to_lowercase();
    let max_edits = name.len().div_ceil(4).min(3);
    let scored = known
        .into_iter()
        .filter(|known| known.len().abs_diff(name.len()) <= max_edits)
        .map(|known| (strsim::osa_distance(&name, &known.to_lowercase()), known));
    scored.filter(|&(edits, _)| edits <= max_edits).min().map(|(_, known)| known)
}
