//! The files that Windows itself keeps locked on every host. Any other locked file is a gap.

use std::sync::LazyLock;

use regex::Regex;

/// After the drive. The first are in a user's profile, where that user could make other names.
const PATTERN: &str = r"(?ix) ^[a-z]:\\ (
    (Users|Windows\\ServiceProfiles)\\[^\\]+\\ (
        (NTUSER | AppData\\Local\\ (Microsoft\\Windows\\UsrClass | Packages\\[^\\]+\\Settings\\settings))
            \.dat(\.LOG[12])?
        | AppData\\Local\\Microsoft\\Windows\\WebCache\\ (WebCacheV01\.(dat|jfm) | V01(tmp)?\.log) )
    | (pagefile|swapfile|hiberfil)\.sys | DumpStack\.log\.tmp
    | System\ Volume\ Information\\\{[-0-9a-f{}]+\}
    | Windows\\ (System32\\(config|catroot2|catroot2\\\{[-0-9a-f]+\}|sru) | appcompat\\Programs
        | SoftwareDistribution\\DataStore(\\Logs)?) \\[^\\:]+
    | ProgramData\\Microsoft\\ (Network\\Downloader | Search\\Data\\Applications\\Windows
        | Windows\ Defender(\\Scans)?) \\[^\\:]+
)$";

pub fn is_kept_locked(path: &str) -> bool {
    static ALL: LazyLock<Regex> = LazyLock::new(|| crate::regex(PATTERN));
    ALL.is_match(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_does_not_pass_for_one_of_windows_own_by_its_name_alone() {
        for (path, is_its_own) in [
            (r"C:\pagefile.sys", true),
            (r"C:\Windows\System32\config\SOFTWARE.LOG1", true),
            (r"c:\users\Ann Lee\ntuser.dat", true),
            (r"C:\Users\ann\AppData\Local\Microsoft\Windows\UsrClass.dat", true),
            (r"C:\Users\ann\pagefile.sys", false),
            (r"C:\Users\ann\Documents\NTUSER.DAT", false),
            (r"C:\Users\ann\NTUSER.DAT:skimmer", false),
            (r"C:\Users\ann\AppData\Local\Microsoft\Windows\WebCache\skimmer.dat", false),
            (r"C:\ProgramData\skimmer.exe", false),
        ] {
            assert_eq!(is_kept_locked(path), is_its_own, "{path}");
        }
    }
}
