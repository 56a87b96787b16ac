import { formatDuration, formatLatency } from '../lib/format';
import { clamp } from '../lib/math';
import { getFraction, SECOND, type Interval } from '../lib/time';
import { computeTicks } from '../timeline/ticks';
import { useElementSize } from '../ui/use-element-size';

const MARGIN = { left: 28, top: 4, bottom: 18, right: 16 };
/** The scale is fixed, so that the distance to the budget always looks the same. Higher values are clipped. */
const SCALE_TO_BUDGET_RATIO = 1.2;

interface BudgetPlotProps {
  title: string;
  budget: number;
  /** Undefined while it is unknown. */
  currentValue?: number;
  interval: Interval;
  samples: { time: number; value: number }[];
}

export function BudgetPlot({ title, budget, currentValue, interval, samples }: BudgetPlotProps) {
  const { ref, width, height } = useElementSize();
  const [left, right, bottom] = [MARGIN.left, width - MARGIN.right, height - MARGIN.bottom];
  const getX = (time: number) => left + clamp(getFraction(interval, time), 0, 1) * (right - left);
  const getY = (value: number) =>
    bottom - clamp(value / (budget * SCALE_TO_BUDGET_RATIO), 0, 1) * (bottom - MARGIN.top);
  const peak = Math.max(currentValue ?? 0, ...samples.map((sample) => sample.value));
  const gridValues = Array.from({ length: budget / SECOND + 1 }, (_, index) => index * SECOND);
  const renderValue = (value: number) => (
    <strong class={value > budget ? 'over-budget' : ''}>{formatLatency(value)}</strong>
  );

  return (
    <figure class="budget-plot">
      <figcaption class="row">
        <span class="grow">{title}</span>
        <small>now</small> {currentValue === undefined ? 'unknown' : renderValue(currentValue)} <small>peak</small>{' '}
        {renderValue(peak)}
      </figcaption>
      <div ref={ref}>
        <svg width={width} height={height} role="img" aria-label={`${title} over time`}>
          {gridValues.map((value) => (
            <g key={value} transform={`translate(0 ${getY(value)})`}>
              <line class={value === budget ? 'budget-line' : ''} x1={left} x2={right} />
              <text x={left - 6} y={4} text-anchor="end">
                {formatDuration(value)}
              </text>
            </g>
          ))}
          <text x={left + 4} y={getY(budget) - 5}>
            budget
          </text>
          {computeTicks(interval, Math.max(right - left, 1)).map(({ time, label }) => (
            <text key={time} x={getX(time)} y={height - 2} text-anchor="middle">
              {label}
            </text>
          ))}
          <polyline points={samples.map(({ time, value }) => `${getX(time)},${getY(value)}`).join(' ')} />
          {samples.map(
            ({ time, value }) => value > budget && <circle key={time} cx={getX(time)} cy={getY(value)} r={2.5} />,
          )}
        </svg>
      </div>
    </figure>
  );
}
