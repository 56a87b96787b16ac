import './alerts.css';
import { BellOff } from 'lucide-preact';
import { useEffect } from 'preact/hooks';
import { hasRole } from '../state/session';
import { EmptyState, ErrorMessage } from '../ui/indicators';
import { useShortcuts } from '../ui/use-shortcuts';
import { VirtualList } from '../ui/VirtualList';
import { AlertDetail } from './AlertDetail';
import { AlertRow } from './AlertRow';
import { AlertToolbar } from './AlertToolbar';
import { historyStatus } from './feed';
import { isAlertListTruncated } from './store';
import { listedAlerts, moveSelection, selectAlert, selectedAlert, stateFilter } from './view-state';

const ROW_HEIGHT = 60;

export function AlertsScreen() {
  const selected = selectedAlert.value;
  const mostUrgent = listedAlerts.value[0];
  // A new alert never changes an existing selection, so an action always applies to the alert that the operator sees.
  useEffect(() => {
    if (!selected) selectAlert(mostUrgent);
  }, [selected, mostUrgent]);
  useShortcuts({ arrowdown: () => moveSelection(1), arrowup: () => moveSelection(-1) });

  return (
    <main class="screen alerts-screen">
      <section class="panel" aria-label="Alerts">
        <AlertToolbar />
        <ErrorMessage error={historyStatus.value.error} />
        <VirtualList
          items={listedAlerts.value}
          rowHeight={ROW_HEIGHT}
          getKey={(alert) => alert.id}
          revealedKey={selected?.id}
          renderRow={(alert) => <AlertRow alert={alert} isSelected={alert === selected} />}
          placeholder={
            historyStatus.value.isLoaded ? (
              <EmptyState icon={BellOff} title={`No ${stateFilter.value} alerts`} />
            ) : (
              <EmptyState title="Loading…" />
            )
          }
        />
        <AlertListFooter />
      </section>
      <aside class="panel" aria-label="Selected alert">
        {selected ? <AlertDetail key={selected.id} alert={selected} /> : <EmptyState title="No alert selected" />}
      </aside>
    </main>
  );
}

function AlertListFooter() {
  return (
    <footer class="panel-footer row">
      <span class="grow">
        {isAlertListTruncated.value
          ? 'The list is full: older alerts are only on the camera timelines.'
          : 'The last 24 hours, by state, priority and age.'}
      </span>
      <kbd>↑</kbd>
      <kbd>↓</kbd> select <kbd>V</kbd> video
      {hasRole('operator') && (
        <>
          <kbd>A</kbd> acknowledge <kbd>R</kbd> resolve <kbd>N</kbd> note
        </>
      )}
    </footer>
  );
}
