import type { ComponentChildren } from 'preact';

interface PanelProps {
  title: string;
  /** Controls at the right of the title. */
  toolbar?: ComponentChildren;
  children: ComponentChildren;
}

export function Panel({ title, toolbar, children }: PanelProps) {
  return (
    <section class="panel" aria-label={title}>
      <header class="toolbar">
        <h2 class="grow">{title}</h2>
        {toolbar}
      </header>
      {children}
    </section>
  );
}
