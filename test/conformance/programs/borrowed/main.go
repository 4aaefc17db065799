// Borrowed holds the conformance programs whose substance is other people's modules.
package main

import . "example.com/programs/program"

func main() {
	Main(map[string]Func{
		"bbolt":     boltStore,
		"roster":    roster,
		"ledger":    ledger,
		"postgres":  postgresClient,
		"lastwrite": lastWrite,
		"redis":     redisClient,
	}, map[string]Pair{
		"grpc":       {Server: grpcServer, Client: grpcClient},
		"grpchttp":   {Server: httpGRPCServer, Client: oneOfEachGRPCClient},
		"grpctls":    {Server: secureGRPCServer, Client: secureGRPCClient},
		"grpcpings":  {Server: secureGRPCServer, Client: pingingGRPCClient},
		"grpcretry":  {Server: bookingServer, Client: retryingClient},
		"prometheus": {Server: exporter, Client: scraper},
		"nats":       {Server: natsServer, Client: natsClient},
		"raft":       {Server: raftFounder, Client: raftJoiners},
	})
}
