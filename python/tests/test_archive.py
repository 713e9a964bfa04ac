from pathlib import Path

import pytest
from conftest import running

import furrow


def test_a_cluster_gets_its_archive_once_and_scrubs_it(tmp_path: Path) -> None:
    url = (tmp_path / "archive").as_uri()
    with running(tmp_path / "cluster") as node, furrow.Client(node.url, node.token) as client:
        with pytest.raises(furrow.FurrowError, match="has no archive"):
            client.scrub_archive()

        client.set_archive(url, restore_window="3d")
        assert (tmp_path / "archive" / "furrow-archive").exists()
        assert client.get("/v1/status")["archive"]["url"] == url
        assert "restore window 3d" in str(client.get("/v1/audit"))
        assert client.scrub_archive() == []

        with pytest.raises(furrow.FurrowError, match=url):
            client.set_archive((tmp_path / "other").as_uri())
