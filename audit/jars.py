"""The Java libraries on a host's disk."""

import io
import random
import zipfile
from pathlib import Path


def archive(files: dict[str, bytes]) -> bytes:
    with zipfile.ZipFile(buffer := io.BytesIO(), "w", zipfile.ZIP_DEFLATED) as zipped:
        for name, content in files.items():
            zipped.writestr(name, content)
    return buffer.getvalue()


def log4j(version: str) -> bytes:
    properties = f"groupId=org.apache.logging.log4j\nartifactId=log4j-core\nversion={version}\n"
    return archive({"META-INF/maven/org.apache.logging.log4j/log4j-core/pom.properties": properties.encode()})


def plant(directory: Path, rng: random.Random) -> dict[str, bool]:
    """Returns the fact `log4shell`, or nothing for a host that cannot know, since its only archive is cut short."""
    version = rng.choice(["2.9.1", "2.14.1", "2.17.1", "2.17.1", "2.20.0", "2.20.0", None, None])
    if not version:
        return {"log4shell": False}
    name, content = f"log4j-core-{version}.jar", log4j(version)
    for outer in ["shop.war", "bank.ear"][: rng.randrange(3)]:
        name, content = outer, archive({f"lib/{name}": content})
    is_damaged = not name.endswith(".jar") and rng.random() < 0.05
    (directory / name).write_bytes(content[:60] if is_damaged else content)
    return {} if is_damaged else {"log4shell": version in ("2.9.1", "2.14.1")}
