mod attacks;
mod counting;
mod crowding;
mod evidence;
mod misleading;
mod watching;
mod world;
