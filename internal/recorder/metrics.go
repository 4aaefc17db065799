package recorder

import "reprise.dev/reprise/internal/metrics"

func (r *recorder) figures(sheet *metrics.Sheet) {
	_, noEtcd := r.kv()
	sheet.Gauge("recorder_stored_bytes", "What its disk holds.", float64(r.disk.Bytes()))
	sheet.Flag("recorder_writable", "Its disk has room, and has not failed.", r.disk.Writable() == nil)
	sheet.Flag("recorder_current", "It has caught up with its peers, and lacks nothing.", r.current())
	sheet.Flag("recorder_voting", "It has a say in the roster.", noEtcd == nil && r.memory.isWhole())
	sheet.Counter("recorder_repaired_items", "Items fetched from its peers.", r.repaired.Load())
	sheet.Counter("recorder_damaged_items", "Items that failed their checksums.", r.disk.Damaged())
}
