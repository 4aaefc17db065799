package live

import (
	"os"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

func newCachingBench(t *testing.T, allowance uint64) bench {
	b := newLoggingBench(t)
	file, err := os.Create(t.TempDir() + "/ring")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = file.Close() })
	reserve(t, cacheAt, abi.CacheSize)
	b.folder, b.log.fd, b.log.allowance, host().Caches = -1, int64(file.Fd()), allowance, 1
	b.openCache()
	return b
}

// cacheBlock caches a read that fills one block with a byte, and reports whether it fitted.
func (b bench) cacheBlock(fill byte) bool {
	payload := b.pieces[:abi.CacheBlock-len(kernel.BytesOf(&abi.CacheEntry{}))]
	for i := range payload {
		payload[i] = fill
	}
	b.log.seq++
	b.cacheEvent(&exchange{record: abi.Record{Kind: abi.Read}, payload: spanOf(payload)})
	return ring().Cache.LostThrough != b.log.seq
}

func TestAFullCacheRingDropsWhatIsNewAndLeavesTheLogAlone(t *testing.T) {
	for allowance, blocks := range map[uint64]int{1 << 40: abi.CacheBlocks, 8 * abi.CacheBlock: 4} {
		t.Run("", func(t *testing.T) {
			b := newCachingBench(t, allowance)
			for i := range blocks + 2 {
				if fitted := b.cacheBlock(byte(i)); fitted != (i < blocks) || b.log.lost {
					t.Fatalf("block %d of %d: fitted is %v, and lost is %v", i, blocks, fitted, b.log.lost)
				}
			}
			ring().Cache.Tail = abi.CacheBlock + 1
			if !b.cacheBlock(0) || b.cacheBlock(0) {
				t.Error("the one block that was released was not the one more that fitted")
			}
			for i := 1; i < blocks; i++ {
				if got := *kernel.At[byte](cacheAt + (uintptr(ring().Cache.Blocks[i])+1)*abi.CacheBlock - 1); got != byte(i) {
					t.Fatalf("block %d was overwritten with %d", i, got)
				}
			}
		})
	}
}

func TestTheCacheRingGivesBackWhatABurstTook(t *testing.T) {
	b := newCachingBench(t, 1<<40)
	for range 100 {
		b.cacheBlock(0)
	}
	for range 3 * abi.CacheBlocks {
		ring().Cache.Tail = ring().Cache.Head
		b.clock.mono += 1_000_000
		if !b.cacheBlock(0) {
			t.Fatal("an empty ring had no room")
		}
	}
	if b.cache.allocated > 8 {
		t.Errorf("it still has %d blocks", b.cache.allocated)
	}
}
