package services

import (
	"context"
	"sync"
	"time"

	"larkspur.example/larkspur/internal/freight"
)

// A Hold says which order has a shipment.
type Hold struct {
	Order string
	Since time.Time
}

// A Register keeps a booking process's holds.
type Register interface {
	// Take gives the shipment to the order unless it is held already, and returns the hold.
	Take(ctx context.Context, s *freight.Shipment, order string) (held Hold, fresh bool, err error)
	// Note takes in what another region has decided, and returns the hold that this region knows of.
	Note(ctx context.Context, shipment, order string) (Hold, error)
}

// SharedRegister, if it is set before Run, keeps the holds in place of the process's memory.
var SharedRegister Register

type memoryRegister struct {
	mu    sync.Mutex
	holds recent[hold] // by shipment
}

type hold struct {
	order string
	since time.Time
}

func (m *memoryRegister) Take(_ context.Context, s *freight.Shipment, order string) (Hold, bool, error) {
	held, fresh := m.take(s.GetId(), order)
	return held, fresh, nil
}

func (m *memoryRegister) Note(_ context.Context, shipment, order string) (Hold, error) {
	held, _ := m.take(shipment, order)
	return held, nil
}

func (m *memoryRegister) take(shipment, order string) (_ Hold, fresh bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	held, known := m.holds.get(shipment)
	if !known {
		held = hold{order, time.Now()}
		m.holds.put(shipment, held)
	}
	return Hold{held.order, held.since}, !known
}
