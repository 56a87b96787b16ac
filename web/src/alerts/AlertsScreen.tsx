import './alerts.css';
import { BellOff } from 'lucide-preact';
import { useEffect } from 'preact/hooks';
import { encodeTime } from '../lib/time';
import { getNow } from '../state/clock';
import { useQuery } from '../state/polling';
import { hasRole } from '../state/session';
import { EmptyState, ErrorMessage } from '../ui/indicators';
import { useShortcuts } from '../ui/use-shortcuts';
import { VirtualList } from '../ui/VirtualList';
import { AlertDetail } from './AlertDetail';
import { AlertRow } from './AlertRow';
import { AlertToolbar } from './AlertToolbar';
import { HISTORY_DURATION_MS, isAlertListComplete, loadAlerts } from './feed';
import { NewestAlertBar } from './NewestAlertBar';
import { isAlertListTruncated } from './store';
import {
  alertFilter,
  freezeOrder,
  isOrderFrozen,
  listedAlerts,
  moveSelection,
  releaseOrder,
  selectedAlert,
  selectInitialAlert,
} from './view-state';

const ROW_HEIGHT = 60;

/** Loads the alerts of a time filter that the history does not cover. */
function useOlderAlerts(): string | undefined {
  const { site, camera, start, end } = alertFilter.value;
  const isCovered = !isAlertListTruncated.peek() && (start ?? end ?? Infinity) > getNow() - HISTORY_DURATION_MS;
  const parameters = {
    site: camera ? undefined : site,
    camera,
    start: start && encodeTime(start),
    end: end && encodeTime(end),
  };
  const isNeeded = !isCovered && Object.values(parameters).some(Boolean);
  return useQuery({
    key: JSON.stringify(parameters),
    load: async (signal) => (isNeeded ? loadAlerts(parameters, signal) : undefined),
  }).error;
}

export function AlertsScreen() {
  const selected = selectedAlert.value;
  const filterError = useOlderAlerts();
  useEffect(selectInitialAlert);
  useEffect(() => releaseOrder, []);
  useShortcuts({ arrowdown: () => moveSelection(1), arrowup: () => moveSelection(-1) });

  return (
    <main class="screen alerts-screen">
      <section class="panel" aria-label="Alerts">
        <AlertToolbar />
        <NewestAlertBar />
        <div class="alert-list" onPointerMove={freezeOrder} onPointerLeave={releaseOrder}>
          <VirtualList
            items={listedAlerts.value}
            rowHeight={ROW_HEIGHT}
            getKey={(alert) => alert.id}
            revealedKey={selected?.id}
            renderRow={(alert) => <AlertRow alert={alert} isSelected={alert === selected} />}
            placeholder={
              isAlertListComplete.value && !filterError ? (
                <EmptyList />
              ) : (
                <EmptyState title="Waiting for the list of alerts…" />
              )
            }
          />
        </div>
        <ErrorMessage error={filterError} />
        <AlertListFooter />
      </section>
      <aside class="panel" aria-label="Selected alert">
        {selected ? <AlertDetail key={selected.id} alert={selected} /> : <EmptyState title="No alert selected" />}
      </aside>
    </main>
  );
}

function EmptyList() {
  const { state, start, end } = alertFilter.value;
  if (state !== 'resolved' || start !== undefined || end !== undefined)
    return <EmptyState icon={BellOff} title={`No ${state} alerts`} />;
  return (
    <EmptyState icon={BellOff} title="No resolved alerts in the last 24 hours">
      Set From to load older ones.
    </EmptyState>
  );
}

function describeList(): string {
  if (isAlertListTruncated.value) return 'The list is full: use the filters to load others.';
  return isOrderFrozen.value
    ? 'Rows stay in place under the pointer.'
    : 'Every unresolved alert, and the resolved ones of 24 hours.';
}

function AlertListFooter() {
  return (
    <footer class="panel-footer row">
      <span class="grow truncate">{describeList()}</span>
      <kbd>↑↓</kbd> select <kbd>Alt+V</kbd> video
      {hasRole('operator') && (
        <>
          <kbd>Alt+A</kbd> acknowledge <kbd>Alt+R</kbd> resolve
        </>
      )}
    </footer>
  );
}
