import type { ComponentChildren } from 'preact';
import { useLayoutEffect, useRef, useState } from 'preact/hooks';
import { clamp } from '../lib/math';
import { useElementSize } from './use-element-size';
import { getVisibleRange } from './visible-range';

interface VirtualListProps<Item> {
  items: readonly Item[];
  rowHeight: number;
  getKey: (item: Item) => string;
  renderRow: (item: Item) => ComponentChildren;
  /** Shown when there are no items. */
  placeholder: ComponentChildren;
  /** When this changes, the row with that key is scrolled into view. */
  revealedKey?: string;
}

/** A scrolling list that has DOM nodes for the visible rows only. */
export function VirtualList<Item>({
  items,
  rowHeight,
  getKey,
  renderRow,
  placeholder,
  revealedKey,
}: VirtualListProps<Item>) {
  const { ref, height } = useElementSize();
  const [scrollTop, setScrollTop] = useState(0);
  const lastRevealedKey = useRef<string | undefined>(undefined);

  useLayoutEffect(() => {
    const list = ref.current;
    if (!list || items.length === 0 || lastRevealedKey.current === revealedKey) return;
    lastRevealedKey.current = revealedKey;
    const rowTop = items.findIndex((item) => getKey(item) === revealedKey) * rowHeight;
    if (rowTop >= 0) list.scrollTop = clamp(list.scrollTop, rowTop + rowHeight - list.clientHeight, rowTop);
  });

  const { start, end } = getVisibleRange(items.length, rowHeight, scrollTop, height);
  return (
    <div ref={ref} class="virtual-list" onScroll={(event) => setScrollTop(event.currentTarget.scrollTop)}>
      {items.length === 0 && placeholder}
      <div style={{ height: `${items.length * rowHeight}px`, paddingTop: `${start * rowHeight}px` }}>
        {items.slice(start, end).map((item) => (
          <div key={getKey(item)} class="virtual-row" style={{ height: `${rowHeight}px` }}>
            {renderRow(item)}
          </div>
        ))}
      </div>
    </div>
  );
}
