import logoUrl from './logo.svg';

export function Logo() {
  return (
    <span class="logo row">
      <img src={logoUrl} alt="" width={22} height={22} />
      faircam
    </span>
  );
}
