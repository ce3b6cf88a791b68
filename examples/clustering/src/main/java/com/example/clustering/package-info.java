/** The local clustering coefficient as a Lorvik program, and a client that submits it. */
package com.example.clustering;
