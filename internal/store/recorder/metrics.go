package recorder

import (
	"reprise.dev/reprise/internal/metrics"
	"reprise.dev/reprise/internal/store/client"
)

func (r *recorder) figures(sheet *metrics.Sheet) {
	_, noEtcd := r.kv()
	room := r.room()
	sheet.Gauge("recorder_stored_bytes", "What its disk holds.", float64(r.disk.Bytes()))
	sheet.Gauge("recorder_free_bytes", "How much more its disk and keep_size have room for.", float64(room))
	sheet.Flag("recorder_writable", "Its disk has room, and has not failed.", r.disk.Writable() == nil && room > 0)
	for host, held := range r.disk.Holdings() {
		sheet.Gauge("recorder_host_bytes", "What its disk holds of each host.", float64(held), "host", host)
		sheet.Flag("recorder_refuses_host", "The host holds its share of the disk.", !withinShare(held, room), "host", host)
	}
	sheet.Flag("recorder_current", "It has caught up with its peers, and lacks nothing.", r.current())
	sheet.Flag("recorder_voting", "It has a say in the roster.", noEtcd == nil && r.memory.isWhole())
	waiting, _ := r.demands.note(client.Demand{})
	sheet.Gauge("recorder_workers", "The workers that are connected to it.", float64(len(r.workers.names(listedFor))))
	sheet.Gauge("recorder_waiting_tasks", "The tasks that commands have for its cluster's workers.", float64(waiting))
	sheet.Counter("recorder_repaired_items", "Items fetched from its peers.", r.repaired.Load())
	sheet.Counter("recorder_damaged_items", "Items that failed their checksums.", r.disk.Damaged())
}
