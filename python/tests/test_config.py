"""Python finds the fleet that the command line finds. The cases of proxies are those of its proxy.rs."""

import os
import socket
from threading import Thread

import pytest

from tallyproof import ConfigError, proxy
from tallyproof.config import Config, discover
from tallyproof.transport import Transport


@pytest.fixture(autouse=True)
def bare_environment(monkeypatch, tmp_path):
    for name in list(os.environ):
        if name.startswith("TALLYPROOF_") or name.lower().endswith("_proxy"):
            monkeypatch.delenv(name)
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))


def test_each_source_of_settings_comes_before_the_next(monkeypatch, tmp_path):
    (tmp_path / "tallyproof").mkdir()
    for name, path in [("usual", "tallyproof/client.toml"), ("named", "named.toml"), ("given", "given.toml")]:
        (tmp_path / path).write_text(f'url = ["https://{name}"]\ntoken = "t"\nproxy = "http://{name}:1"')

    def found(url=None, file=None):
        config = discover(url, None, None, file)
        return config.url[0].removeprefix("https://"), config.proxy

    assert found() == ("usual", "http://usual:1")
    monkeypatch.setenv("TALLYPROOF_CONFIG", str(tmp_path / "named.toml"))
    assert found() == ("named", "http://named:1")
    assert found(file=tmp_path / "given.toml") == ("given", "http://given:1")
    monkeypatch.setenv("TALLYPROOF_URL", "https://variable")
    assert [found()[0], found("https://argument")[0]] == ["variable", "argument"]
    monkeypatch.setenv("TALLYPROOF_CONFIG", str(tmp_path / "missing.toml"))
    with pytest.raises(ConfigError, match="missing"):
        found()


@pytest.mark.parametrize(
    ("no_proxy", "exempt", "others"),
    [
        ("", "localhost 127.0.0.2 [::1]", "q1.example"),
        ("10.0.0.0/8, fd00::/8,11.0.0.0/33", "10.9.8.7:7441 [fd00::7]", "11.0.0.1 10.example"),
        ("2001:db8::1", "[2001:db8:0::1]", "[2001:db8::2]"),
        ("q1.example, inside, side", "q1.example q2.inside:7000", "q3.example q4.outside"),
        ("*", "q1.example 10.0.0.1", ""),
    ],
)
def test_no_proxy_exempts_domains_and_ranges(monkeypatch, no_proxy, exempt, others):
    monkeypatch.setenv("https_proxy", "http://proxy.example:3128")
    monkeypatch.setenv("NO_PROXY", no_proxy)
    hosts = f"{exempt} {others}".split()
    assert [it for it in hosts if proxy.choose(None, f"https://{it}") is None] == exempt.split()


def test_a_proxy_that_cannot_be_used_is_refused_without_its_password():
    with pytest.raises(ConfigError) as refused:
        proxy.choose("socks5://till:secret@proxy.example", "https://q1.example")
    assert "secret" not in str(refused.value)


def test_a_request_goes_to_the_configured_proxy_with_its_password():
    heard = []
    with socket.create_server(("127.0.0.1", 0)) as server:

        def refuse():
            with server.accept()[0] as caller, caller.makefile("rb") as lines:
                heard.extend(iter(lines.readline, b"\r\n"))
                caller.sendall(b"HTTP/1.1 403 No\r\n\r\n")

        Thread(target=refuse, daemon=True).start()
        via = f"http://till:s%40cret@127.0.0.1:{server.getsockname()[1]}"
        reply = Transport(Config(["https://q1.example:7441"], "t", None, via)).send(0, "GET", "/healthz")
    assert heard[0].startswith(b"CONNECT q1.example:7441 ")
    assert any(b"Basic dGlsbDpzQGNyZXQ=" in it for it in heard)
    assert reply.status == 0
    assert "cret" not in reply.failure
