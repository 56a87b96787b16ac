import './ui/theme.css';
import { render } from 'preact';
import { App } from './shell/App';
import { startClock } from './state/clock';
import { startRouter } from './state/router';
import { startSession } from './state/session';

startClock();
startSession();
startRouter();
render(<App />, document.body);
