package fairqueue

// ring is a growable FIFO that does not allocate in steady state.
type ring[T any] struct {
	items        []T // the length is zero or a power of two
	head, length int
}

func (r *ring[T]) push(item T) {
	if r.length == len(r.items) {
		grown := make([]T, max(2*r.length, 1))
		copied := copy(grown, r.items[r.head:])
		copy(grown[copied:], r.items[:r.head])
		r.items, r.head = grown, 0
	}
	r.items[(r.head+r.length)&(len(r.items)-1)] = item
	r.length++
}

func (r *ring[T]) peek() *T { return &r.items[r.head] }

func (r *ring[T]) pop() (item T) {
	item, r.items[r.head] = r.items[r.head], item
	r.head = (r.head + 1) & (len(r.items) - 1)
	r.length--
	return item
}

// link is a node of an intrusive circular list. A list's sentinel has a nil flow.
type link[T any] struct {
	previous, next *link[T]
	flow           *flow[T]
}

func (l *link[T]) initializeList() { l.previous, l.next = l, l }

func (l *link[T]) isLinked() bool { return l.next != nil }

func (l *link[T]) unlink() {
	if l.isLinked() {
		l.previous.next, l.next.previous = l.next, l.previous
		l.previous, l.next = nil, nil
	}
}

func (l *link[T]) moveToTail(list *link[T]) {
	l.unlink()
	l.previous, l.next = list.previous, list
	l.previous.next, list.previous = l, l
}
