package main

import "math"

// everyCore reserves the whole machine.
const everyCore = math.MaxInt

// usualCores is what a test of a suite reserves. Twelve of Larkspur's processes and their nodes use 1.7 on average.
const usualCores = 3

// loadedCores is for a test that demands an exact window or a verdict of services that must work off a backlog.
// A service that is short of CPU then rightly leaves exact recording.
const loadedCores = 6

// coresOf lists the tests that reserve another number than usualCores.
var coresOf = map[string]int{
	"fleet/TestLargeFleetReplaysAcrossKillsAndADeploy": 16, // 120 processes
	"promises/TestStorm": 8, // it demands exact time at ten times its usual load

	"fleet/TestARerunCrossesRealProxies":            loadedCores,
	"fleet/TestARerunOfAnOverloadSaysSo":            loadedCores,
	"fleet/TestCutLinkLosesNothing":                 loadedCores,
	"fleet/TestKilledRecordersLoseNothing":          loadedCores,
	"fleet/TestPausedProcessHoldsNothingUp":         loadedCores,
	"fleet/TestPeerKilledBehindACutCausesNoStorm":   loadedCores,
	"fleet/TestRecordersComeAndGoUnderLoad":         loadedCores,
	"fleet/TestRerunAcrossKillsAndACut":             loadedCores,
	"fleet/TestStormLosesNothing":                   loadedCores,
	"fleet/TestThePageLeadsFromAShipmentToItsCause": loadedCores,
	"promises/TestServicesOutliveTheRecording":      loadedCores,
}
