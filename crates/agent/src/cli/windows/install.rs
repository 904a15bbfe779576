//! What the MSI has done between registering the service and starting it.

use std::env;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use tallyproof_api::client::ClientConfig;
use tallyproof_daemon::cli::default_config;
use tallyproof_files as files;
use windows_service::service::{
    ServiceAccess, ServiceAction, ServiceActionType, ServiceFailureActions,
    ServiceFailureResetPeriod,
};
use windows_service::service_manager::{ServiceManager, ServiceManagerAccess};

use super::service::SERVICE;
use crate::cli::enrol::EnrolAgent;

const RESTART_AFTER: Duration = Duration::from_secs(2);

// The MSI's properties. One that was not given is empty.
#[derive(Args)]
pub struct Install {
    #[arg(long)]
    url: String,
    #[arg(long)]
    token: String,
    #[arg(long)]
    ca_cert: String,
    #[arg(long)]
    first_boot: String,
    #[command(flatten)]
    agent: EnrolAgent,
}

impl Install {
    /// A host that is enrolled stays as it is, so that one command both installs and upgrades.
    pub fn run(self) -> Result<()> {
        if !default_config("agent").exists() {
            self.enrol().context("cannot enrol")?;
        }
        restart_on_failure().context("cannot have the service restarted when it fails")?;
        if let Err(error) = open_firewall() {
            tracing::warn!("the LAN's polls may not arrive: {error:#}");
        }
        Ok(())
    }

    fn enrol(self) -> Result<()> {
        let Self { url, token, ca_cert, first_boot, mut agent } = self;
        ensure!(["", "0", "1"].contains(&&*first_boot), "give FIRST_BOOT as 1, or leave it out");
        agent.at_first_boot = first_boot == "1";
        for (property, value) in [("URL", &url), ("TOKEN", &token), ("CA_CERT", &ca_cert)] {
            ensure!(!value.is_empty(), "give msiexec the property {property}");
        }
        let url = url.split(',').map(|url| url.trim().into()).collect();
        let directory = files::config_root().join("agent");
        files::private_directory(&directory)?;
        let fleet = ClientConfig { url, token, ca_cert: Some(ca_cert.into()), proxy: None };
        agent.enrol(&directory, &files::data_root().join("agent"), &fleet).map(drop)
    }
}

fn restart_on_failure() -> Result<()> {
    let manager = ServiceManager::local_computer(None::<&str>, ServiceManagerAccess::CONNECT)?;
    let service =
        manager.open_service(SERVICE, ServiceAccess::CHANGE_CONFIG | ServiceAccess::START)?;
    // The last action is repeated for every later failure.
    let restart = ServiceAction { action_type: ServiceActionType::Restart, delay: RESTART_AFTER };
    Ok(service.update_failure_actions(ServiceFailureActions {
        reset_period: ServiceFailureResetPeriod::Never,
        reboot_msg: None,
        command: None,
        actions: Some(vec![restart]),
    })?)
}

/// Lets in UDP for this program, from its own subnet only.
fn open_firewall() -> Result<()> {
    close_firewall().ok();
    let program = format!("program={}", env::current_exe()?.display());
    firewall_rule(
        "add",
        &["dir=in", "action=allow", "protocol=udp", "remoteip=localsubnet", &program],
    )
}

pub fn close_firewall() -> Result<()> {
    firewall_rule("delete", &[])
}

fn firewall_rule(verb: &str, terms: &[&str]) -> Result<()> {
    let windows = env::var_os("SystemRoot").context("SystemRoot is not set")?;
    let mut netsh = Command::new(Path::new(&windows).join(r"System32\netsh.exe"));
    netsh.args(["advfirewall", "firewall", verb, "rule", &format!("name={SERVICE}")]);
    let output = netsh.args(terms).output().context("cannot run netsh")?;
    ensure!(output.status.success(), "netsh: {}", String::from_utf8_lossy(&output.stdout).trim());
    Ok(())
}
