create role app login password 'secret';
create database races owner app;
\connect races
set role app;
create table bookings (id bigserial primary key, token uuid default gen_random_uuid(), key text, at timestamptz default now());
insert into bookings (key) select 'old-' || n from generate_series(1, 1000) n;
create table accounts (key text primary key, balance int);
create table leases (key text primary key, until timestamptz);

create table orders (key text);
create table totals (key text primary key, n int);
create view sold_out as select * from totals;
create function count_order() returns trigger language plpgsql as $$
begin
	insert into totals values (new.key, 1) on conflict (key) do update set n = totals.n + 1;
	return new;
end $$;
create trigger counted after insert on orders for each row execute function count_order();

create table tickets (key text);
create function book(wanted text, pause float8) returns int language plpgsql as $$
begin
	if exists (select from tickets where key = wanted) then
		return 0;
	end if;
	perform pg_sleep(pause);
	insert into tickets values (wanted);
	return (select count(*) from tickets where key = wanted);
end $$;
