import type { ComponentChildren } from 'preact';
import { EmptyState } from './indicators';
import { VirtualList } from './VirtualList';

const ROW_HEIGHT = 34;

export interface Column<Item> {
  title: string;
  /** A CSS grid track size. */
  width: string;
  isRightAligned?: boolean;
  render: (item: Item) => ComponentChildren;
}

interface TableProps<Item> {
  columns: Column<Item>[];
  /** Undefined while loading. */
  items: readonly Item[] | undefined;
  getKey: (item: Item) => string;
  emptyTitle: string;
}

/** A virtualized table that fills its panel. */
export function Table<Item>({ columns, items, getKey, emptyTitle }: TableProps<Item>) {
  const style = { gridTemplateColumns: columns.map((column) => column.width).join(' ') };
  const renderCells = (role: 'cell' | 'columnheader', getContent: (column: Column<Item>) => ComponentChildren) => (
    <div class="table-row" role="row" style={style}>
      {columns.map((column, index) => {
        const content = getContent(column);
        return (
          <div
            key={index}
            role={role}
            class={column.isRightAligned ? 'truncate align-right' : 'truncate'}
            title={typeof content === 'string' ? content : undefined}
          >
            {content}
          </div>
        );
      })}
    </div>
  );
  return (
    <div class="table" role="table" aria-rowcount={items?.length}>
      {renderCells('columnheader', (column) => column.title)}
      <VirtualList
        items={items ?? []}
        rowHeight={ROW_HEIGHT}
        getKey={getKey}
        renderRow={(item) => renderCells('cell', (column) => column.render(item))}
        placeholder={<EmptyState title={items ? emptyTitle : 'Loading…'} />}
      />
    </div>
  );
}
