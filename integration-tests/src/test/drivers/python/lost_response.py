"""Usage: lost_response.py HOST. Increments music.plays once, and fails the connection in place of the first response."""

import sys
from typing import Any, Callable

from cassandra import ConsistencyLevel, WriteTimeout
from cassandra.cluster import Cluster
from cassandra.connection import ConnectionShutdown
from cassandra.query import SimpleStatement

INCREMENT = "UPDATE music.plays SET total = total + 1 WHERE id = 1"


class FailingConnection(Cluster.connection_class):  # type: ignore[misc]
    has_failed = False

    def send_msg(self, message: Any, request_id: int, cb: Callable[[Any], None], **options: Any) -> Any:
        if getattr(message, "query", None) != INCREMENT or FailingConnection.has_failed:
            return super().send_msg(message, request_id, cb, **options)
        FailingConnection.has_failed = True

        def break_connection(_: Any) -> None:
            # The driver closes a connection that breaks, and passes this error to each of its requests.
            error = ConnectionShutdown("response lost")
            self.defunct(error)
            cb(error)

        return super().send_msg(message, request_id, break_connection, **options)


with Cluster([sys.argv[1]], connection_class=FailingConnection) as cluster:
    session = cluster.connect(wait_for_all_pools=True)
    try:
        session.execute(SimpleStatement(INCREMENT, consistency_level=ConsistencyLevel.ALL, is_idempotent=False))
    except WriteTimeout as error:
        print(error)
    assert FailingConnection.has_failed
print("a response was lost")
