// Usage: lost_response HOST. Increments music.plays once, and fails the connection in place of the first response.
package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/gocql/gocql"
)

// The amount is bound, so only the request that executes the increment contains these bytes.
var encodedAmount = []byte{0, 0, 0, 8, 0, 0, 0, 0, 0, 0, 0, 1}

var hasFailed atomic.Bool

type failingConnection struct {
	net.Conn
	failsNextRead atomic.Bool
}

func (connection *failingConnection) Write(request []byte) (int, error) {
	if bytes.Contains(request, encodedAmount) && !hasFailed.Swap(true) {
		connection.failsNextRead.Store(true)
	}
	return connection.Conn.Write(request)
}

func (connection *failingConnection) Read(response []byte) (int, error) {
	byteCount, err := connection.Conn.Read(response)
	if connection.failsNextRead.Load() {
		return 0, io.EOF
	}
	return byteCount, err
}

type failingDialer struct{}

func (failingDialer) DialContext(ctx context.Context, network string, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &failingConnection{Conn: connection}, nil
}

func main() {
	cluster := gocql.NewCluster(os.Args[1])
	cluster.Timeout, cluster.ConnectTimeout = 20*time.Second, 20*time.Second
	cluster.Dialer = failingDialer{}
	cluster.Consistency = gocql.All
	cluster.RetryPolicy = &gocql.SimpleRetryPolicy{NumRetries: 1}
	session, err := cluster.CreateSession()
	if err != nil {
		log.Panic(err)
	}
	defer session.Close()

	err = session.Query("UPDATE music.plays SET total = total + ? WHERE id = 1", 1).Idempotent(false).Exec()
	if !hasFailed.Load() {
		log.Panicf("the increment was not sent: %v", err)
	}
	fmt.Println("a response was lost")
}
