// Usage: scenario HOST LAUNCHER CLUSTER_DIRECTORY, where HOST is node 1 of a local cluster.
package main

import (
	"fmt"
	"log"
	"os"
	"os/exec"
	"reflect"
	"strings"
	"time"

	"github.com/gocql/gocql"
)

const (
	nodeCount = 3
	rowCount  = 25
	timeout   = 3 * time.Minute
)

func requireSuccess(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func controlNodes(action string, numbers string) {
	command := exec.Command(os.Args[2], "cluster", action, "--directory", os.Args[3], "--node", numbers)
	command.Stderr = os.Stderr
	requireSuccess(command.Run())
}

// gocql has no default retry policy, so a request that meets a killed node fails.
func retryUntilSuccess(request func() error) {
	deadline := time.Now().Add(timeout)
	for err := request(); err != nil; err = request() {
		if time.Now().After(deadline) {
			log.Panic(err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// Returns a request's error, and panics on a wrong answer.
func checkPagedTitles(session *gocql.Session) error {
	rows := session.Query("SELECT track_id, title FROM golang.likes WHERE user_id = ?", 1).PageSize(10).Iter()
	var track, count int
	var title string
	for ; rows.Scan(&track, &title); count++ {
		if track != count || title != fmt.Sprint("title", count) {
			log.Panicf("row %d has track_id=%d and title=%s", count, track, title)
		}
	}
	err := rows.Close()
	if err == nil && count != rowCount {
		log.Panicf("expected %d rows, found %d", rowCount, count)
	}
	return err
}

// Returns a request's error, and panics on a wrong answer. The album column sorts before the title.
func checkAllColumns(session *gocql.Session) error {
	row := map[string]interface{}{}
	err := session.Query("SELECT * FROM golang.likes WHERE user_id = ? LIMIT 1", 1).MapScan(row)
	if err == nil && row["title"] != "title0" {
		log.Panicf("expected title=title0, found %v", row)
	}
	return err
}

// The statements are prepared on every node before the field is added, and must neither drop it nor misread it.
func checkUserType(session *gocql.Session) {
	requireSuccess(session.Query("CREATE TYPE golang.device (name text)").Exec())
	requireSuccess(session.Query("CREATE TABLE golang.players (id int PRIMARY KEY, device frozen<device>)").Exec())
	roundTrip := func(expected map[string]interface{}) {
		for id := 0; id < 2*nodeCount; id++ {
			requireSuccess(session.Query("UPDATE golang.players SET device = ? WHERE id = ?", expected, id).Exec())
		}
		for id := 0; id < 2*nodeCount; id++ {
			var actual map[string]interface{}
			requireSuccess(session.Query("SELECT device FROM golang.players WHERE id = ?", id).Scan(&actual))
			if !reflect.DeepEqual(actual, expected) {
				log.Panicf("expected %v, found %v", expected, actual)
			}
		}
	}
	roundTrip(map[string]interface{}{"name": "car"})
	requireSuccess(session.Query("ALTER TYPE golang.device ADD volume int").Exec())
	roundTrip(map[string]interface{}{"name": "car", "volume": 7})
}

// The result columns of one prepared statement differ with its outcome.
func checkConditionalStatements(session *gocql.Session) {
	requireSuccess(session.Query("CREATE TABLE golang.handles (handle text PRIMARY KEY, owner int)").Exec())
	const claim = "INSERT INTO golang.handles (handle, owner) VALUES ('ada', ?) IF NOT EXISTS"
	for owner := 1; owner <= 2; owner++ {
		row := map[string]interface{}{}
		isApplied, err := session.Query(claim, owner).SerialConsistency(gocql.LocalSerial).MapScanCAS(row)
		requireSuccess(err)
		if isApplied != (owner == 1) || (!isApplied && row["owner"] != 1) {
			log.Panicf("the claim of owner=%d has isApplied=%t and row=%v", owner, isApplied, row)
		}
	}
	requireSuccess(session.Query(claim, 3).Exec())
	batch := session.NewBatch(gocql.LoggedBatch)
	batch.Query("UPDATE golang.handles SET owner = ? WHERE handle = 'ada' IF owner = ?", 3, 1)
	isApplied, rows, err := session.MapExecuteBatchCAS(batch, map[string]interface{}{})
	requireSuccess(err)
	requireSuccess(rows.Close())
	if !isApplied {
		log.Panic("the conditional batch was not applied")
	}
}

func checkCountersAndLists(session *gocql.Session) {
	requireSuccess(session.Query("CREATE TABLE golang.plays (id int PRIMARY KEY, n counter)").Exec())
	requireSuccess(session.Query("CREATE TABLE golang.queues (id int PRIMARY KEY, tracks list<text>, device device)").Exec())
	batch := session.NewBatch(gocql.CounterBatch)
	batch.Query("UPDATE golang.plays SET n = n + ? WHERE id = 1", 5)
	batch.Query("UPDATE golang.plays SET n = n - ? WHERE id = 1", 2)
	requireSuccess(session.ExecuteBatch(batch))
	// Goroutines can draw the same timestamp, and gocql sends no CLIENT_ID, so each of these appends counts.
	timestamp := time.Now().UnixMicro()
	for index := 0; index < 2; index++ {
		requireSuccess(session.Query("UPDATE golang.queues SET tracks = tracks + ? WHERE id = 1", []string{"a", "b"}).
			WithTimestamp(timestamp).Exec())
	}
	requireSuccess(session.Query("UPDATE golang.queues SET tracks[?] = ?, device.volume = ? WHERE id = 1", 1, "c", 7).Exec())

	for attempt := 0; attempt < nodeCount; attempt++ {
		requireSuccess(session.Query("UPDATE golang.queues SET tracks = ? WHERE id = 2", []string{"a", "b"}).
			WithTimestamp(timestamp).Exec())
	}
	var tracks []string
	requireSuccess(session.Query("SELECT tracks FROM golang.queues WHERE id = 2").Scan(&tracks))
	if !reflect.DeepEqual(tracks, []string{"a", "b"}) {
		log.Panicf("expected tracks=[a b] after a repeated replacement, found %v", tracks)
	}

	var count int64
	var device map[string]interface{}
	requireSuccess(session.Query("SELECT n FROM golang.plays WHERE id = 1").Scan(&count))
	requireSuccess(session.Query("SELECT tracks, device FROM golang.queues WHERE id = 1").Scan(&tracks, &device))
	if count != 3 || !reflect.DeepEqual(tracks, []string{"a", "c", "a", "b"}) || device["volume"] != 7 {
		log.Panicf("expected n=3, tracks=[a c a b] and volume=7, found %d, %v and %v", count, tracks, device)
	}
}

func checkTrace(session *gocql.Session) {
	var trace strings.Builder
	update := session.Query("UPDATE golang.likes SET title = 'title0' WHERE user_id = 1 AND track_id = 0")
	requireSuccess(update.Trace(gocql.NewTraceWriter(session, &trace)).Exec())
	if !strings.Contains(trace.String(), "Sent WRITE_REQUEST") {
		log.Panicf("expected a request to a replica in the trace, found %s", trace.String())
	}
}

func main() {
	cluster := gocql.NewCluster(os.Args[1])
	// The defaults of 600 ms would test the speed of nodes that have just started.
	cluster.Timeout, cluster.ConnectTimeout = 20*time.Second, 20*time.Second
	session, err := cluster.CreateSession()
	requireSuccess(err)
	defer session.Close()

	requireSuccess(session.Query(
		"CREATE KEYSPACE golang WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}").Exec())
	requireSuccess(session.Query(
		"CREATE TABLE golang.likes (user_id int, track_id int, title text, PRIMARY KEY (user_id, track_id))").Exec())
	keyspace, err := session.KeyspaceMetadata("golang")
	requireSuccess(err)
	if name := keyspace.Tables["likes"].ClusteringColumns[0].Name; name != "track_id" {
		log.Panicf("expected the clustering column track_id, found %s", name)
	}

	batch := session.NewBatch(gocql.LoggedBatch)
	for track := 0; track < rowCount; track++ {
		batch.Query("INSERT INTO golang.likes (user_id, track_id, title) VALUES (1, ?, ?)", track, fmt.Sprint("title", track))
	}
	requireSuccess(session.ExecuteBatch(batch))
	requireSuccess(checkPagedTitles(session))
	for node := 0; node < nodeCount; node++ {
		requireSuccess(checkAllColumns(session))
	}

	checkUserType(session)
	checkCountersAndLists(session)
	checkConditionalStatements(session)
	checkTrace(session)

	controlNodes("kill", "1")
	retryUntilSuccess(session.Query("ALTER TABLE golang.likes ADD IF NOT EXISTS album text").Exec)
	retryUntilSuccess(session.Query("UPDATE golang.likes SET album = 'album' WHERE user_id = 1 AND track_id = 0").Exec)
	for node := 0; node < nodeCount; node++ {
		retryUntilSuccess(func() error { return checkAllColumns(session) })
	}

	controlNodes("restart", "1")
	retryUntilSuccess(func() error {
		var rack string
		if err := session.Query("SELECT rack FROM system.local").Scan(&rack); err != nil || rack != "rack1" {
			return fmt.Errorf("node 1 has not answered yet: rack=%s, error=%v", rack, err)
		}
		return nil
	})
	requireSuccess(checkPagedTitles(session))
	fmt.Println("scenario passed")
}
