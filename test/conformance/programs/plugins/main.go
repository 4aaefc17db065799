// Plugins loads the plugin that its argument names, and calls it.
package main

import (
	"os"
	"plugin"

	. "example.com/programs/program"
)

func main() { Must(Must(plugin.Open(os.Args[1])).Lookup("Quote")).(func())() }
