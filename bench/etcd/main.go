// Command etcd is a member of an etcd cluster, for `bench computing`. Its arguments are its
// number, counted from 0, a data folder, and the IP address that all three members listen at.
package main

import (
	"fmt"
	"log"
	"net/url"
	"os"

	"go.etcd.io/etcd/server/v3/embed"
)

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: etcd NUMBER FOLDER IP")
	}
	number, ip := os.Args[1], os.Args[3]
	c := embed.NewConfig()
	c.Name, c.Dir, c.LogLevel = "m"+number, os.Args[2], "error"
	c.ListenClientUrls = []url.URL{{Scheme: "http", Host: ip + ":700" + number}}
	c.ListenPeerUrls = []url.URL{{Scheme: "http", Host: ip + ":710" + number}}
	c.AdvertiseClientUrls, c.AdvertisePeerUrls = c.ListenClientUrls, c.ListenPeerUrls
	c.InitialCluster = fmt.Sprintf("m0=http://%s:7100,m1=http://%[1]s:7101,m2=http://%[1]s:7102", ip)
	member, err := embed.StartEtcd(c)
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(<-member.Err())
}
