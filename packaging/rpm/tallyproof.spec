# Packages what packaging/stage has gathered. It uses no distribution's macros, so it builds anywhere.
%global debug_package %{nil}
%global _build_id_links none
# The programs are stripped already, and Debian's scripts for this step are broken.
%global __os_install_post gzip -9n %{buildroot}/usr/share/man/man1/*
%global units /usr/lib/systemd/system
%global dispatcher /usr/lib/NetworkManager/dispatcher.d

Name: tallyproof
Version: %{release_version}
Release: 1
Summary: Verifiable counts over a whole fleet of hosts
License: Apache-2.0
Requires: tallyproof-agent = %{version}-%{release}
Requires(post): systemd

%description
Tallyproof asks every host in a fleet a question, and returns a count with
evidence that the relays in between did not fake it.

This package holds the relay, the querier and the command line.

%package agent
Summary: Agent that answers a Tallyproof fleet's questions
Requires(post): systemd

%description agent
This package is all that a host needs in order to be counted by Tallyproof.

%install
put() { to=%{buildroot}$1; shift; install -D -m 644 -t "$to" "$@"; }
link() { mkdir -p "$(dirname "%{buildroot}$2")"; ln -sr "%{buildroot}$1" "%{buildroot}$2"; }
install -D -t %{buildroot}/usr/bin bin/*
install -D -t %{buildroot}/usr/libexec/tallyproof systemd/agent-sleep
install -d %{buildroot}/etc/tallyproof/facts.d %{buildroot}/usr/lib/sysusers.d
put %{units} systemd/*.service
for name in tallyproof tallyproof-agent; do
  install -m 644 debian/$name.sysusers %{buildroot}/usr/lib/sysusers.d/$name.conf
done
link %{units}/tallyproof-agent-sleep.service %{units}/sleep.target.wants/tallyproof-agent-sleep.service
link /usr/libexec/tallyproof/agent-sleep %{dispatcher}/50-tallyproof
link /usr/libexec/tallyproof/agent-sleep %{dispatcher}/pre-down.d/50-tallyproof
put /usr/share/man/man1 man/* agent-man/*
put /usr/share/bash-completion/completions completions/tallyproof
put /usr/share/zsh/site-functions completions/_tallyproof
put /usr/share/fish/vendor_completions.d completions/tallyproof.fish
mkdir -p %{buildroot}/usr/share/doc && cp -r docs %{buildroot}/usr/share/doc/tallyproof
put /usr/share/doc/tallyproof/examples config/* alerts.yml dashboard.json
put /usr/share/doc/tallyproof CHANGELOG.md
put /usr/share/doc/tallyproof-agent CHANGELOG.md
put /usr/share/doc/tallyproof/examples/rsyslog rsyslog/*
put /usr/share/doc/tallyproof-agent/examples config/agent.toml systemd/read-all-files.conf systemd/unprivileged.conf

# Installing starts nothing, an upgrade restarts what was running, and removing stops it.
# $1 is how many versions of the package will be left.
%post
systemd-sysusers tallyproof.conf
[ ! -d /run/systemd/system ] || systemctl daemon-reload || :

%preun
[ "$1" != 0 ] || [ ! -d /run/systemd/system ] || systemctl disable --now tallyproof-querier tallyproof-relay || :

%postun
[ "$1" = 0 ] || [ ! -d /run/systemd/system ] || systemctl try-restart tallyproof-querier tallyproof-relay || :

%post agent
systemd-sysusers tallyproof-agent.conf
[ ! -d /run/systemd/system ] || systemctl daemon-reload || :

%preun agent
[ "$1" != 0 ] || [ ! -d /run/systemd/system ] || systemctl disable --now tallyproof-agent tallyproof-recorder || :

%postun agent
[ "$1" = 0 ] || [ ! -d /run/systemd/system ] || systemctl try-restart tallyproof-agent || :

# An upgrade runs the earlier package's script above, and this one from the new package.
%posttrans agent
[ ! -d /run/systemd/system ] || systemctl try-restart tallyproof-recorder || :

%files
/usr/bin/tallyproof
%{units}/tallyproof-querier.service
%{units}/tallyproof-relay.service
/usr/lib/sysusers.d/tallyproof.conf
/usr/share/bash-completion/completions/tallyproof
/usr/share/zsh/site-functions/_tallyproof
/usr/share/fish/vendor_completions.d/tallyproof.fish
/usr/share/man/man1/tallyproof*
%exclude /usr/share/man/man1/tallyproof-agent*
/usr/share/doc/tallyproof

%files agent
%license LICENSE
/usr/bin/tallyproof-agent
/usr/bin/tallyproof-recorder
/usr/libexec/tallyproof
%dir /etc/tallyproof
%dir /etc/tallyproof/facts.d
%{units}/tallyproof-agent*.service
%{units}/tallyproof-recorder.service
%{units}/sleep.target.wants/tallyproof-agent-sleep.service
%{dispatcher}/50-tallyproof
%{dispatcher}/pre-down.d/50-tallyproof
/usr/lib/sysusers.d/tallyproof-agent.conf
/usr/share/man/man1/tallyproof-agent*
/usr/share/doc/tallyproof-agent
