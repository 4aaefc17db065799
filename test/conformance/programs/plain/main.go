// Plain holds the conformance programs that need little but the standard library.
package main

import . "example.com/programs/program"

func main() {
	Main(map[string]Func{
		"goroutines":   goroutines,
		"datarace":     dataRace,
		"select":       selects,
		"mutexes":      mutexes,
		"timers":       timers,
		"contexts":     contexts,
		"spins":        spins,
		"lockosthread": lockOSThread,

		"maps":       mapOrder,
		"pool":       pool,
		"finalizers": finalizers,
		"weak":       weakPointers,
		"collector":  collector,
		"garbage":    garbage,
		"largeheap":  largeHeap,
		"discards":   discards,

		"mathrand":   mathRand,
		"cryptorand": cryptoRand,
		"clocks":     clocks,
		"identity":   identity,
		"privileges": dropsPrivileges,
		"proc":       proc,
		"metrics":    runtimeMetrics,
		"features":   features,
		"cores":      cores,
		"rights":     rights,
		"devices":    devices,
		"tuning":     tuning,

		"files":      files,
		"attributes": attributes,
		"wal":        writeAheadLog,
		"blocking":   blockingCalls,
		"stdio":      standardStreams,
		"mmap":       privateMappings,
		"dupmap":     replacedMapping,
		"exec":       children,
		"handoff":    handoff,

		"recover":  recovers,
		"panic":    panics,
		"overflow": overflows,
		"deadlock": deadlocks,
		"quit":     quits,
		"exit":     exits,
		"signaled": diesOfSignal,
		"reraised": reraises,
		"printer":  printer,

		"sharedmap":  sharedMapping,
		"unmodelled": unmodelledCall,
		"reexec":     executesItself,
		"closer":     closesDescriptors,
		"successor":  handsOver,
		"daemon":     daemon,
		"motto":      motto,
	}, map[string]Pair{
		"tcp":         {Server: echoServer, Client: echoClient},
		"tls":         {Server: tlsServer, Client: tlsClient},
		"unix":        {Server: unixServer, Client: unixClient},
		"descriptors": {Server: descriptorServer, Client: descriptorClient},
		"crowd":       {Server: echoServer, Client: crowdClient},
		"greeting":    {Server: greetingServer, Client: greetingClient},
		"halfclose":   {Server: halfCloseServer, Client: halfCloseClient},
		"reset":       {Server: resetServer, Client: resetClient},
		"deadlines":   {Server: slowServer, Client: impatientClient},
		"bulk":        {Server: bulkServer, Client: bulkClient},
		"splice":      {Server: proxyServer, Client: echoClient},

		"udp":      {Server: udpServer, Client: udpClient},
		"unixgram": {Server: unixgramServer, Client: unixgramClient},
		"dns":      {Server: dnsServer, Client: dnsClient},

		"http1":   {Server: webServer, Client: http1Client},
		"h2c":     {Server: webServer, Client: h2cClient},
		"http2":   {Server: secureWebServer, Client: http2Client},
		"busy":    {Server: busyServer, Client: http1Client},
		"spin":    {Server: spinningServer, Client: http1Client},
		"signals": {Server: drainingServer, Client: signallingClient},

		"pprof":      {Server: profiledServer, Client: profilesClient},
		"cpuprofile": {Server: profiledServer, Client: cpuProfileClient},
		"trace":      {Server: profiledServer, Client: traceClient},
	})
}
