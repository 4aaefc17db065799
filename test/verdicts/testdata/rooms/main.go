// Rooms is a front end, and a booking service that keeps each room's count of guests in memcached and its bookings in MongoDB.
// It checks the count and then sets it, so two guests may both get the last bed. The build "fixed" increments it instead.
package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/bradfitz/gomemcache/memcache"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"golang.org/x/sys/unix"
)

var build string

func main() {
	// Real services ask these as they start, to colour their logs and to register themselves.
	_, err := unix.IoctlGetTermios(1, unix.TCGETS)
	fmt.Println("on a terminal:", err == nil, "with some addresses:", len(must(net.InterfaceAddrs())) > 0)

	if os.Args[1] == "front" {
		log.Fatal(http.ListenAndServe(os.Args[2], http.HandlerFunc(forward)))
	}
	b := &bookings{
		counts: memcache.New(os.Getenv("MEMCACHED")),
		all:    must(mongo.Connect(options.Client().ApplyURI(os.Getenv("MONGODB")))).Database("hotel").Collection("bookings"),
	}
	b.counts.Timeout = time.Minute
	log.Fatal(http.ListenAndServe(os.Args[2], b))
}

// forward passes the first guest to one replica, and any other to the second.
func forward(w http.ResponseWriter, r *http.Request) {
	first, second, _ := strings.Cut(os.Getenv("BOOKINGS"), ",")
	if !strings.HasPrefix(r.FormValue("guest"), "first") {
		first = second
	}
	reply, err := http.Post("http://"+first+r.URL.RequestURI(), "", nil)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	defer reply.Body.Close()
	_, _ = io.Copy(w, reply.Body) // the guest may have gone
}

type bookings struct {
	counts *memcache.Client
	all    *mongo.Collection
}

func (b *bookings) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	room := r.FormValue("room")
	booked := func() int64 { return must(b.all.CountDocuments(r.Context(), bson.M{"room": room})) }
	item, err := b.counts.Get(room)
	if errors.Is(err, memcache.ErrCacheMiss) {
		item = &memcache.Item{Key: room, Value: strconv.AppendInt(nil, booked(), 10)}
		if err = b.counts.Add(item); errors.Is(err, memcache.ErrNotStored) {
			err = nil
		}
	}
	isFree := string(must(item, err).Value) == "0"
	fmt.Println("checked", room)
	time.Sleep(must(time.ParseDuration(cmp.Or(r.FormValue("pause"), "0s"))))
	switch {
	case !isFree:
	case build == "fixed":
		isFree = must(b.counts.Increment(room, 1)) == 1
	default:
		must(0, b.counts.Set(&memcache.Item{Key: room, Value: []byte("1")}))
	}
	if isFree {
		must(b.all.InsertOne(r.Context(), bson.M{"room": room, "guest": r.FormValue("guest")}))
	}
	if isFree && booked() > 1 {
		fmt.Println("OVERBOOKED", room)
	}
	fmt.Fprintln(w, "booked:", isFree)
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
