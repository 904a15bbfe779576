mod attacks;
mod counting;
mod evidence;
mod watching;
mod world;
