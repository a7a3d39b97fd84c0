"""Usage: scenario.py HOST LAUNCHER CLUSTER_DIRECTORY, where HOST is node 1 of a local cluster."""

import os
import subprocess
import sys
import time
from typing import Any, Callable

from cassandra import ConsistencyLevel, DriverException
from cassandra.cluster import Cluster
from cassandra.cqlengine import columns, connection, management, models, usertype
from cassandra.cqlengine.query import BatchQuery, BatchType
from cassandra.query import BatchStatement, dict_factory

ROW_COUNT = 25
TIMEOUT_SECONDS = 180


def control_first_node(action: str) -> None:
    subprocess.run([sys.argv[2], "cluster", action, "--directory", sys.argv[3], "--node", "1"], check=True)


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(description)
        time.sleep(0.1)


def assert_paged_titles(session: Any, select: Any, host: Any = None) -> None:
    rows = session.execute(select, [1], host=host)
    assert rows.has_more_pages
    assert [row.title for row in rows] == [f"title{track}" for track in range(ROW_COUNT)]


def check_user_type(cluster: Any, session: Any) -> None:
    """The driver would drop a field that was added after it prepared a statement, so that statement must fail."""
    session.execute("CREATE TYPE python.device (name text)")
    session.execute("CREATE TABLE python.players (id int PRIMARY KEY, device frozen<device>)")
    update_text = "UPDATE python.players SET device = ? WHERE id = 1"
    outdated_update = session.prepare(update_text)
    select = session.prepare("SELECT device FROM python.players WHERE id = 1")
    select.consistency_level = ConsistencyLevel.ALL
    session.execute(outdated_update, [("car",)])
    assert session.execute(select).one().device.name == "car"

    session.execute("ALTER TYPE python.device ADD volume int")
    assert cluster.metadata.keyspaces["python"].user_types["device"].field_names == ["name", "volume"]
    try:
        session.execute(outdated_update, [("car", 7)])
        raise AssertionError("the outdated statement was accepted")
    except DriverException as error:
        assert "ID mismatch" in str(error)
    update = session.prepare(update_text)
    update.consistency_level = ConsistencyLevel.ALL
    session.execute(update, [("car", 7)])
    assert session.execute(select).one().device.volume == 7


def check_conditional_statements(session: Any) -> None:
    """The result columns of one prepared statement differ with its outcome."""
    session.execute("CREATE TABLE python.handles (handle text PRIMARY KEY, owner int)")
    claim = session.prepare("INSERT INTO python.handles (handle, owner) VALUES ('ada', ?) IF NOT EXISTS")
    assert session.execute(claim, [1]).was_applied
    assert tuple(session.execute(claim, [2]).one()) == (False, "ada", 1)
    transfer = session.prepare("UPDATE python.handles SET owner = ? WHERE handle = 'ada' IF owner = ?")
    assert tuple(session.execute(transfer, [3, 2]).one()) == (False, 1)
    batch = BatchStatement()
    batch.add(transfer, [3, 1])
    assert session.execute(batch).was_applied
    select = session.prepare("SELECT owner FROM python.handles WHERE handle = 'ada'")
    select.consistency_level = ConsistencyLevel.LOCAL_SERIAL
    assert session.execute(select).one().owner == 3


class Speaker(usertype.UserType):  # type: ignore[misc]
    name = columns.Text()
    volume = columns.Integer()


class Queue(models.Model):  # type: ignore[misc]
    __keyspace__ = "python"
    id = columns.Integer(primary_key=True)
    tracks = columns.List(columns.Text)
    speaker = columns.UserDefinedType(Speaker)


class PlayCount(models.Model):  # type: ignore[misc]
    __keyspace__ = "python"
    track = columns.Text(primary_key=True)
    plays = columns.Counter()


def check_object_mapper(cluster: Any) -> None:
    """The mapper turns changes of its objects into appends, prepends and increments."""
    os.environ["CQLENG_ALLOW_SCHEMA_MANAGEMENT"] = "1"
    session = cluster.connect()
    session.row_factory = dict_factory
    session.default_consistency_level = ConsistencyLevel.QUORUM
    connection.register_connection("mapper", session=session, default=True)
    for model in [Queue, PlayCount] * 2:
        management.sync_table(model)

    queue = Queue.create(id=1, tracks=["b"], speaker=Speaker(name="car", volume=7))
    queue.tracks = ["a", "b", "c"]
    queue.save()
    Queue.objects(id=1).update(tracks__append=["c"])
    stored = Queue.get(id=1)
    assert (stored.tracks, stored.speaker.volume) == (["a", "b", "c", "c"], 7)

    PlayCount(track="a").update(plays=5)
    count = PlayCount.get(track="a")
    count.plays -= 2
    with BatchQuery(batch_type=BatchType.Counter) as batch:
        count.batch(batch).save()
    assert PlayCount.get(track="a").plays == 3
    PlayCount.get(track="a").delete()
    PlayCount(track="a").update(plays=1)
    assert PlayCount.get(track="a").plays == 1


def run_scenario(cluster: Any) -> None:
    session = cluster.connect()
    hosts = {host.rack: host for host in cluster.metadata.all_hosts()}
    assert sorted(hosts) == ["rack1", "rack2", "rack3"]

    session.execute("CREATE KEYSPACE python WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}")
    session.execute("CREATE TABLE python.likes (user_id int, track_id int, title text, PRIMARY KEY (user_id, track_id))")
    table = cluster.metadata.keyspaces["python"].tables["likes"]
    assert [column.name for column in table.primary_key] == ["user_id", "track_id"]
    assert len(cluster.metadata.get_replicas("python", b"key")) == 3

    insert = session.prepare("INSERT INTO python.likes (user_id, track_id, title) VALUES (1, ?, ?)")
    batch = BatchStatement(consistency_level=ConsistencyLevel.ALL)
    for track in range(ROW_COUNT):
        batch.add(insert, [track, f"title{track}"])
    session.execute(batch)
    select = session.prepare("SELECT * FROM python.likes WHERE user_id = ?")
    select.fetch_size = 10
    assert_paged_titles(session, select)
    check_user_type(cluster, session)
    check_object_mapper(cluster)
    check_conditional_statements(session)
    trace = session.execute(insert, [0, "title0"], trace=True).get_query_trace(TIMEOUT_SECONDS)
    assert trace.parameters["query"] == insert.query_string
    assert any(event.description.startswith("Sent WRITE_REQUEST") for event in trace.events)

    control_first_node("kill")
    wait_until("the driver sees the node down", lambda: not hosts["rack1"].is_up)
    assert session.execute("ALTER TABLE python.likes ADD album text").response_future.is_schema_agreed
    wait_until(
        "the driver sees the new column",
        lambda: "album" in cluster.metadata.keyspaces["python"].tables["likes"].columns,
    )
    session.execute("UPDATE python.likes SET album = 'album' WHERE user_id = 1 AND track_id = 0")
    assert_paged_titles(session, select)

    control_first_node("restart")
    wait_until("the driver reconnects", lambda: bool(hosts["rack1"].is_up))
    assert_paged_titles(session, select, hosts["rack1"])


if __name__ == "__main__":
    with Cluster([sys.argv[1]]) as default_cluster:
        run_scenario(default_cluster)
    print("scenario passed")
