mod attacks;
mod counting;
mod evidence;
mod misleading;
mod watching;
mod world;
