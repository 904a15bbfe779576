//! Here a secret's owners are SYSTEM and the Administrators, who can become SYSTEM at will.

use std::fs::{self, File};
use std::os::windows::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::{env, io};

use windows_permissions::constants::SeObjectType::SE_FILE_OBJECT;
use windows_permissions::constants::{AccessRights, SecurityInformation};
use windows_permissions::wrappers::SetSecurityInfo;
use windows_permissions::{LocalBox, SecurityDescriptor};

/// In SDDL: inherit nothing, and give all rights to SYSTEM and the Administrators. A directory
/// passes them on.
const OWNERS_ONLY: &str = "D:P(A;OICI;FA;;;SY)(A;OICI;FA;;;BA)";
/// The flag without which a directory cannot be opened.
const FILE_FLAG_BACKUP_SEMANTICS: u32 = 0x0200_0000;

/// Each role's keys and config are in a directory of its own name under this. It is not in
/// ProgramData, where any user could put a config before the agent is installed.
pub fn config_root() -> PathBuf {
    let programs = env::var_os("ProgramFiles").unwrap_or_else(|| r"C:\Program Files".into());
    Path::new(&programs).join("Tallyproof")
}

/// Each role's data is in a directory of its own name under this.
pub fn data_root() -> PathBuf {
    config_root().join("data")
}

pub fn create(path: &Path, is_secret: bool) -> io::Result<File> {
    if !is_secret {
        return File::create(path);
    }
    // It is not shared, so that nobody can open it before its permissions are set.
    let mut options = File::options();
    options.write(true).create(true).truncate(true).share_mode(0);
    let rights = AccessRights::GenericWrite | AccessRights::WriteDac;
    close(options.access_mode(rights.bits()).open(path)?)
}

/// Makes a directory if need be, and closes it to all but the owners. On Linux the unit does this.
pub fn private_directory(path: &Path) -> io::Result<()> {
    fs::create_dir_all(path)?;
    let rights = AccessRights::GenericRead | AccessRights::WriteDac;
    let mut options = File::options();
    options.access_mode(rights.bits()).custom_flags(FILE_FLAG_BACKUP_SEMANTICS);
    close(options.open(path)?).map(drop)
}

/// Returns once a file's new name is on the disk. NTFS writes its log when a file is flushed.
pub fn sync_rename(_dir: &Path, file: &Path) -> io::Result<()> {
    File::options().write(true).open(file)?.sync_all()
}

fn close(mut file: File) -> io::Result<File> {
    let owners: LocalBox<SecurityDescriptor> = OWNERS_ONLY.parse()?;
    let what = SecurityInformation::Dacl | SecurityInformation::ProtectedDacl;
    SetSecurityInfo(&mut file, SE_FILE_OBJECT, what, None, None, owners.dacl(), None)?;
    Ok(file)
}
